# The shutdown of a removed log node's host made records late

**Found by** a model tester: 486 and 342 late records of about 14,000, from sticky Java producers, after the manual's procedure for replacing a node.

**Cause.** The fix of [F66](bug-F66-reboot-after-drain.md) watches the hosts of the topology's nodes. A removed node leaves the topology when it stops, and its address was forgotten at its first refusal. Clients know it as a leader for 5 more minutes.

**Fix.** `FormerAddresses` keeps pinging an address until 5 minutes after its node last led an input shard. That covers a node that has moved, too.

**Cost.** As for F66: a shutdown within that time stalls results for 75 s, unless all producers are steady.

**Not covered.** The memory is that of the running nodes. It ends if all of them restart between the removal and the shutdown.

**Test.** `FaultEventsTest.shutdownOfARemovedNodesHostIsASilenceWhileClientsMayKnowItAsALeader`.

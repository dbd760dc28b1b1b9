# F66: the documented patching procedure made records late

**Found by** a model tester: 168 to 556 late records of sticky Java producers.

**Cause.** The shutdown of a host counted as a silence only while the topology named its node as a leader. But clients keep a former leader in their metadata for 5 minutes, and wait 10 s for a connection to it.

**Fix.** It counts if the node has led an input shard within those 5 minutes. The detection took up to 800 ms, more than the default `max_out_of_orderness`. So a node now tries to connect to an ended peer on every tick,
and the silence begins at the last refusal. A node that no peer answers does not apply this rule, since it is probably cut off itself. The refusal of [F70](bug-F70-stale-metadata-after-hold.md) moves producers away before the hold ends.

**Cost.** Such a reboot stalls results for 75 s (74.9 s in one run), unless all producers are steady or the operator waits 5 minutes after the drain. Ending the hold at the host's return was not tried: TCP's backoff can
delay a connection attempt for longer than `reconnect_timeout`. A stopped node's host gets up to 20 connection attempts a second from each peer, instead of 5.

**Test.** `FaultEventsTest.shutdownOfAFormerLeadersHostIsASilenceAtOnce`.

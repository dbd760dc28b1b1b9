# A log node that is killed during a partition stalls results for 30 s

**Status.** Fixed.

**Found by** `OverlappingFaultsTest`: 6 of 80 seeds stalled for 30.2 to 31.2 s, against a limit of 28 s. In each, a killed node's host was unreachable for all its peers, before or after the kill.

**Wrong guess.** That it was a regression, since none of 80 seeds failed at a39741f6. The faults share their random source with the simulated network, so each commit draws others, and the rule is older.
Raising the test's limit for such a kill was wrong too, and is reverted.

**Cause.** The peers could not tell the kill from a power loss, after which no client gets a reset. So the silence continued until the producers' request timeout.

**Fix.** Each answer to a ping has the host's uptime and its network namespace. If the next process has the same ones at the same address, the kernel has closed the former connections, and retransmits that.
The silence then ends as a partition does, with `reconnect_timeout`.

The kernel resets a connection with unread data only once, and the partition drops that packet. So a peer probes a host whose process has not answered for 50 ms. If the host acknowledges, the process was paused, and the silence continues as before.
A pause that begins less than about 100 ms before the partition is not detected.

**What failed.** Comparing only the uptime with the silence: a replacement host that has run for long passed that check.

**Tests.** `FaultEventsTest.silenceOfANodeThatEndsInAPartitionEndsIfItsHostClosesItsConnections`, and `OverlappingFaultsTest` with its former limit.

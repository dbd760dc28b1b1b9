# A log node that is killed during a partition stalls results for 30 s

**Status.** Fixed.

**Found by** `OverlappingFaultsTest`: 6 of 80 seeds stalled for 30.2 to 31.2 s, against a limit of 28 s. In each, a killed node's host was unreachable for all its peers, before or after the kill.

**Wrong guess.** That it was a regression, since none of 80 seeds failed at a39741f6. The faults share their random source with the simulated network, so each commit draws others, and the rule is older.
Raising the test's limit for such a kill was wrong too, and is reverted.

**Cause.** The peers could not tell the kill from a power loss, after which no client gets a reset. So the silence continued until the producers' request timeout.

**Fix.** Each answer to a ping has the host's uptime and its network namespace. If the next process has the same ones at the same address, the kernel has closed the former connections, and retransmits that.
The silence then ends as a partition does, with `reconnect_timeout`.

The kernel resets a connection with unread data only once, and the partition drops that packet. So a peer probes a host whose process has not answered for 50 ms. If the host acknowledges, the process was paused, and the silence continues as before.
That missed [a later pause](#a-pause-just-before-the-partition), and has been replaced.

**What failed.** Comparing only the uptime with the silence: a replacement host that has run for long passed that check.

**Tests.** `FaultEventsTest.silenceOfANodeThatEndsInAPartitionEndsIfItsHostClosesItsConnections`, and `OverlappingFaultsTest` with its former limit.

## A pause just before the partition

**Found by** reading, and reproduced with a pause 5 ms before the cut. The probe had shown only that a process was paused, so the lack of an answer counted as evidence that it was not.

**Fix.** The evidence is now positive, and the probe is deleted (`UnobservedEnd`). A node that has had no answer from any peer for 75 ms stores its host's uptime, and its next process reports that.
A time after its last answer shows that it ran in the partition, and so had read its sockets. Without evidence the silence continues, as in 0.5.0.

**What failed.** With only that record, 1 of 80 seeds stalled for 31 s: a node was killed while one observer was cut off. So the nodes also relay which process they saw close, and an observer waits 5 s for such a witness. All 80 then passed.

**Cost.** A kill within about 100 ms after the cut has no record, so results wait for `failover_timeout`.

## A peer that is slow to start

**Found by** the promise check: in 2 of 4 kills of the whole cluster, results stalled for over 70 s.

**Cause.** A node that listened but answered nothing for 2 s was silent, and its first answer counted as a new process whose predecessor had vanished.

**Fix.** The answer has its process's age. If that covers the silence, except for the 2 s that were always allowed, no process has ended. The host's uptime would not do, since a replacement host passes that check.

**Test.** `FaultEventsTest.silenceOfAPeerThatHasNeverAnsweredEndsIfItsProcessRanThroughout`.

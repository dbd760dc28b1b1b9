# G88: the first commit without ApiVersions took 760 ms

**Found by** a model tester, for a new group in a cluster that had had no failover.

**Cause.** The coordinator remembers changes for its own term only, and counted every other subject as changed at that term's start. A connection without ApiVersions has no reference time, so it was always probed.

**Fix.** Two kinds of subject have no earlier change: a member whose id is first stored in this term, and all subjects if the cluster had never had a topic when the term began.
Any other first commit could undo a reset or a deletion of an earlier term, and is still probed.

**Tests.** `KafkaEndpointFaultTest.firstCommitOfAClusterIsNotProbed` and `firstCommitOfAMemberIsProbedOnlyIfItHasJoinedBeforeAFailover`.

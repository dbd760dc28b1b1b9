# The import advanced its progress from a deposed Kafka leader

**Found by** a model tester: with the source's leader cut off from its peers but not from clients, 3,346 of 4,001 prompt records were late.

**Cause.** A probe took a prompt answer with an unchanged leader epoch as proof that nothing newer had reached Kafka. A deposed leader gives such answers.

**Fix.** `LogEndReader` sends its `OffsetsForLeaderEpoch` request to every member of the ISR, and fails if one answers `FENCED_LEADER_EPOCH`. A clean election chooses from the ISR, and a deposed
leader cannot shrink it. The followers answer in the same round trip.

**Rejected.** A majority of the replicas would stop progress for as long as one broker of a topic with two replicas is down. Metadata requests would list every partition on every broker in each probe.

**Cost.** Progress waits while a member of the ISR does not answer, on an idle topic too, until Kafka removes it. It also waits for as long as the bridge's clients stay with the deposed leader.

**A successor from outside the ISR.** An unclean election, or one among the eligible leader replicas, leaves no member of the ISR that knows. `OutOfSyncReplicas` asks the other replicas too, and
remembers their addresses, since the deposed leader's metadata lacks that of a broker that was down. It waits only for those that are connected, for at most 500 ms, and keeps a contradiction until the epoch changes.

**Open as import-deposed-leader.** If the import reaches no replica that knows of the election, it gets the same answers as while those replicas are down. Waiting for them would stop all results for as long as one broker is down.
`DeposedLeaderTest.unreachableReplicaThatHasBecomeTheLeaderCountsAsDown` is the expected failure.

**Tests.** `DeposedLeaderTest.probeFailsOnceAFollowerKnowsALaterEpoch` and `progressWaitsWhileAReplicaOutsideTheIsrFencesTheLeader`.

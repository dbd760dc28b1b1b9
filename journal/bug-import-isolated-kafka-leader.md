# The import advanced its progress from a deposed Kafka leader

**Found by** a model tester: with the source's leader cut off from its peers but not from clients, 3,346 of 4,001 prompt records were late.

**Cause.** A probe took a prompt answer with an unchanged leader epoch as proof that nothing newer had reached Kafka. A deposed leader gives such answers.

**Fix.** `LogEndReader` sends its `OffsetsForLeaderEpoch` request to every member of the ISR, and fails if one answers `FENCED_LEADER_EPOCH`. A clean election chooses from the ISR, and a deposed
leader cannot shrink it. The followers answer in the same round trip.

**Rejected.** A majority of the replicas would stop progress for as long as one broker of a topic with two replicas is down. Metadata requests would list every partition on every broker in each probe.

**Cost.** Progress waits while a member of the ISR does not answer, on an idle topic too, until Kafka removes it. It also waits for as long as the bridge's clients stay with the deposed leader.

**Limit.** A leader whose ISR had only itself has nobody to contradict it. Its successor comes from an unclean election or from the eligible leader replicas.

**Test.** `DeposedLeaderTest.probeFailsOnceAFollowerKnowsALaterEpoch`.

# A27: 23 unexplained late records in seed 4002827

**Found by** the simulation, in one of 5,000 seeds. The seed takes another path on later commits, so it was traced at 9a4c6b2e.

**Cause.** The model's producers were wrong; the clock step was irrelevant. `log-1` was cut off from every node at 7.1 s, but `log-4` was added afterwards and reached it, so it never counted as silent.
Its shard moved at 8.4 s, and that hold ended at 10.95 s. Batches that it had appended but could not commit stayed unanswered until the cut healed at 11.03 s.
A real node closes its clients' connections once it is isolated, here at 9.15 s. The model's producers call the partition service directly, and never saw that close.

**Fix.** `PartitionWriter` fails a request while its node is isolated. With only that change, the seed has no late record at 9a4c6b2e, and the first batch arrives at 9.28 s.

**A bug of the product in the same trace.** The refusals of `log-1` never reached the new leader, since their link was cut. [They are relayed now](../late-records/bug-G13-connection-limit.md).

**Test.** `RefusalHoldsTest.deposedLeaderThatCannotCommitDisconnectsItsProducersWithinTheRetryTimeout` has that cut with the real Kafka endpoint, so it pins what the model assumes.

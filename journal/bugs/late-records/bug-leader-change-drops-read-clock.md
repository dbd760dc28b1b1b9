# A leader change made the records in a librdkafka producer's queue late

**Found by** a model tester: one idempotent producer on 60 partitions, with syncs of 10 ms, had 5 to 45 late records at each drain, kill or rebalancing.

**Cause.** Only the [read clock](bug-saturated-producer.md) waited for that queue. A new leader starts its read clock at the shard's clock, and the hold for the change starts there too.

**Fix.** Once a saturated client's batch has waited for over 20 ms, the leader stores a `delay` every 100 ms. Its hold lasts for that interval plus twice the longest recent wait.
A leader change already takes over the start of such a hold, so no reader's rule changes. The tester's script then had no late record in two runs.

**Rejected.** Starting the new read clock at the last stored one. A live reader may have fetched a later value that no batch stores, so a replay would give other classes.

**Cost.** Results trail by that hold, and the shard stores up to ten events per second.

**Test.** `FaultEventsTest.saturatedProducerIsADelayThatGrowsWithTheWaitOfItsBatches`.

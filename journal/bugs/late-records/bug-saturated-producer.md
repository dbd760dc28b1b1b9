# An idempotent librdkafka producer on many partitions had late records with no fault

**Found by** a model tester. `tools/fault-matrix/run librdkafka none --producers 1 --rate 5000 --partitions 150 -X enable.idempotence=true` had 74,197 late records of 165,180 on a busy disk.

**Cause.** librdkafka sends one partition's batch per request, and with idempotence at most five requests. Each waited up to 8 ms for a flush, so the connection stayed at its limit, and a partition's turn came after hundreds
of milliseconds. The [hold for a blocked client](bug-K6-unexplained-late-records.md) ends at its next request, which empties only a Java client's queue.

**Fix.** `ClientQueue` bounds the age of what such a client has queued, and the topic's read clock waits for that. The leader also flushes at once for it. No format and no reader's rule changes.
A connection that has ever sent two batches in one request is exempt.

**What failed.**

| attempt | outcome |
|---|---|
| `delay` events, chosen by the batches' timestamps | timestamps that are ahead hide the wait, and a hold cannot begin before its event |
| ending the wait after ten requests below the limit, or 50 ms | 1% late. A saturated client is often below its limit for that long. Old batches now prolong the wait, and its timeout grows with it |
| waiting for the least recently served partition alone | a second tester got a median latency of 1.16 s from partitions that rarely have a record. The wait is now at most three times the longest of the recent batches |
| twice that wait | 13 late records in one of three runs, which were not traced |
| taking a partition for empty once another was served twice | not tried: in a trace, librdkafka skipped a partition with records for six rounds |
| noting a batch before its append | 0.4% late: the batch stored a read clock after its own records |

**Result.** On an overloaded host, that command had 34 late records of 152,430. 24 had waited in batches over 1 s old, and 10 of one batch were not traced. Earlier versions of the bound were exact in three of four runs, with a P99 of 0.3 to 0.7 s. Two Java producers with `linger.ms=0` had a P99 of 119 ms before and after, and the standard load 127 ms after.

**Cost.** The second tester's case now has a median of 293 to 681 ms in four runs on a busy host, and exceeded its limit of 500 ms in one. With twice the wait it had 172 and 189 ms. The larger factor was kept, since the smaller one had late records.

**Waits of over 1 s.** The read clock trails by at most 1 s, since readers of a backlog rely on that. With commits of 20 to 40 ms, one partition waited for 1.07 s, and 26 records were late. A longer limit would buffer more in every backlog.
So the leader also stores [`delay` events](bug-leader-change-drops-read-clock.md), which hold for three times a wait of over 500 ms. With 600 partitions on a busy host, one run had 4,796 late records before that, and one had 300 after it.

**Open.** Of those 300, 279 were from the first 4 s, and had waited up to 4.1 s. The other 21 were not traced. A hold cannot begin before its event, so it misses a wait that grows suddenly. It also ends after `retry_timeout`.

**Tests.** `ReadClockTest.batchThatWaitedBehindOtherPartitionsStoresATimeOfItsCreation`, and the five after it. `tools/known-issues/run saturated-producer` has the open part, and `ReadClockTest.saturatedProducerHoldsTheReadClockOnlyForAsLongAsItsBatchesWait` is the expected failure for the cost.

**Open as saturated-producer.** An idempotent librdkafka producer sends five partitions' batches per commit. Records are late if a partition's wait suddenly grows beyond 1 s, as at a cold start with 200 partitions per log node, or exceeds `retry_timeout`, or if its timestamps gain as fast as its queue.

**Open as saturated-producer-wait.** While an idempotent librdkafka producer stays at its limit of five requests, its topics' results wait for up to `retry_timeout`. With syncs of over 3 ms, the median latency exceeds 0.3 s.

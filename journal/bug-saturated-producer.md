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
| noting a batch before its append | 0.4% late: the batch stored a read clock after its own records |

**Open.** The read clock trails by at most 1 s, since readers of a backlog rely on that. With commits of 20 to 40 ms, one partition waited for 1.07 s, and 26 records were late. A longer limit would buffer more in every backlog,
and a partition without traffic would delay results by all of it.

**Tests.** `ReadClockTest.batchThatWaitedBehindOtherPartitionsStoresATimeOfItsCreation`, and the four after it. `tools/known-issues/run saturated-producer` has the open part.

# K7: a busy producer that paused often lost its hold

**Found by** the promise check: `sparse-30k` had 758 unexplained late records, and 16,125 more that it counted as sent late.

**Trace.** The run's stored shards were replayed through `ProducerMonitor` and `LiveWatermark`. That gave exactly the 13,133 late records of the three regular producers. For 12,854, an ordinary gap of 50 to 200 ms had ended the
producer's steadiness in the partition, and its next garbage collection then held nothing. The leader saw each of those pauses, so this is [class 1](../../decisions/late-record-classes.md).

**Cause.** Such gaps were allowed only while the log stored the producer's pauses as events. It stops that at more than one pause per second, since the gaps of a slow producer look like pauses,
and at one per two seconds for a whole shard after a burst of 1,000. So the producers that needed the hold most had none.

**Fix.** A new batch flag marks a producer with such gaps and over 250 batches per second in a shard. At that rate, a gap of 30 ms is no chance. Its gaps of up to 200 ms count as regular, and a longer one costs a second of credit, not all.
Without events, it holds at its last event time in each partition. Stored input lacks the flag, and keeps its classes.

| rule, in that replay | late records | median lag of the watermark, ms |
|---|---|---|
| before | 13,133 | 244 |
| a flag for at most one pause per 200 batches | 701 to 1,484 | 256 to 258 |
| a flag at any rate of pauses. It would also make slow producers steady | 249 | 255 |
| **the fix** | 0 | 255 |

**Wrong guess.** I first took these records for [F71's slowdown](bug-F71-steady-producer-behind.md). Raising the limits on events was rejected: the check would pass, and a longer run would not.

**Cost.** While a busy producer's pauses are too frequent to store, results also wait for its longest gap in any partition, about 200 ms.

**Open.** A slower continuous producer still loses its hold if it pauses that often. Holding for it gave a P99 lag of 649 ms with no fault, in F71's attempt.

**Tests.** `SteadyProducerTest.frequentPausesOfABusyProducerMakeNothingLate` and `ProducerMonitorTest.flagsABusyProducerUnlessItSendsBursts`. `frequentPausesOfAContinuousProducerMakeNothingLate` is the expected failure.

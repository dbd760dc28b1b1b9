# F71: a steady producer had late records when it slowed down, or paused with event times that were ahead

**Found** in the traffic model (K9) and by reasoning (K10), and shown by a model tester.

## Event times that are ahead: fixed

**Cause.** A producer that is behind is at the median of its last 16 event times. If most were after the append time, that ended its hold, although such a time says nothing about its delay.

**Fix.** Times more than 50 ms after the append time count only in a batch that has no others. Such a batch is ignored while its producer may be behind, for up to `producer_timeout`. A new batch flag selects the rule, so
stored input keeps its classes. Releases 0.1.0 and 0.2.0 used the same bit, so it is valid only with that of 0.3.0.

**Cost.** A steady producer whose clock is over 50 ms fast can delay results for `producer_timeout` after a gap of 200 ms.

**Not covered.** Times that are ahead of the others but before the append time. If they are half of all, the producer looks like one that is current and resends older events.

**Test.** `OutlierTest.majorityOfFutureTimesEndsNoHoldExceptInRelease040`.

## A slowdown: open

**Cause.** The hold of a continuous producer follows the clock through its gaps in one partition, until a batch there shows its delay. Longer gaps can also end its steadiness.

**Attempt.** Holding at the producer's last event time instead, in `TrafficModel` (30 s, one seed; one producer runs at half its rate for 1 s in every 5):

| events/s, partitions, producers | late records | with the attempt | P99 lag without a fault, ms | with the attempt |
|---|---|---|---|---|
| 2,500, 48, 1 | 0.14% | 0 | 80 | 236 |
| 30,000, 150, 4 | 0.04% | 0 | 85 | 362 |
| 2,400, 24, 4 | 3.8% | 3.4% | 104 | 649 |
| 5,000, 12, 10 | 1.5% | 1.4% | 181 | 341 |

It breaks the latency of 250 ms at all times, and leaves most late records of slower producers. Adding more credit for steadiness left 2.9% and 1.3% in the last two rows. Neither was kept.

The first batches in other partitions do show the delay. Using them needs either a log that parses event times, or a watermark that depends on other partitions and so on how far their readers are.

**Test.** `SteadyProducerTest.slowdownOfAContinuousProducerMakesNothingLate` is an expected failure.

**Open as F71, K7, K10.** Records are late if a steady producer with gaps of over 50 ms in single partitions slows down, or pauses often and sends under 250 batches per second to a shard. So they are if half of a backlog's event times are current. `KnownLateRecordsTest` has the expected failure of K10.

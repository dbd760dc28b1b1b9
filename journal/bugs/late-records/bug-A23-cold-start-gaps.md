# A23, S7: a cold start at the full rate made records late

**Found** in runs on separate hosts: 8M late records at 2M events/s, and 18,959 at 500,000. Their input was not kept, and the cause below was found on one host. So it is not known to be theirs.

**Reproduction.** The standard load with 8 producers and 150 partitions, at 100,000 to 200,000 events/s from the start, with one or two cores for the load. Its producers fell 6 to 33 s behind.

**Cause.** A backlog held the watermark only while a batch arrived in each second, or in each `producer_timeout` from a steady producer. Cold producers had gaps of 1.3 to 5.4 s in single partitions,
up to six times their delay. Each such gap let the watermark advance to the next producer's position.

**Fix.** A producer that has been behind since the cold start may be silent for eight times its delay, up to `reconnect_timeout` (`ProducerHold`). It needs eight records in the partition. A reset point in such a gap would end the hold, as the generated test showed, so the points in the first `failover_timeout` of a topic are skipped. The rules apply from cluster version 8.

The stored input of four runs, replayed with both rules:

| run | records | late before | late now |
|---|---|---|---|
| two cores for the load | 5.9M | 6,213 | 9 |
| the same, without the load's warm-up | 4.5M | 81,912 | 27,561 |
| two cores for the load, and two for the cluster | 4.5M | 23,931 | 49 |
| one core for the load, without its warm-up | 3.0M | 6,190 | 869 |

| option | outcome |
|---|---|
| the same timeout for every backlog | rejected on paper: a producer whose burst ended during a fault would prolong each failover by up to 12 s |
| only for a producer whose event times, or append times, span 200 ms | rejected: it would spare a single burst the wait, but left 51,562 late records in the second run, or 5,900 in the third |
| four times the delay | left 3,617 in the third run |
| an empty topic's watermark trails by `reconnect_timeout` | rejected on paper: it would cover a first batch that is over 2 s old, but delay whatever waits for the watermark of an empty topic |

**Cost.** A producer that sends one delayed burst to a new topic, and then stays connected without a record, delays the first rows by eight times that delay. The burst must be older than `max_out_of_orderness`.
So does a producer that ends before it has caught up, unless the log stores its close: the third run's last rows waited 8 s longer.

**Still late:** the backlog of a client that closes a connection while it is behind, as two did in the second run; and the records of one that has sent fewer than eight to the partition, as in the fourth.

**Tests.** In `FaultHoldTest`: `producerThatFallsBehindAtAColdStartMayHaveLongGaps`, `producerThatEndsBehindAtAColdStartHoldsInProportionToItsDelay` and `producerThatHasCaughtUpAfterAColdStartHasTheUsualTimeout`.

**Open as S7.** A cold start at 2M events/s delays rows by 1 to 10 s, for up to 45 s on starved hosts. A starved producer that reconnects meanwhile has late records.

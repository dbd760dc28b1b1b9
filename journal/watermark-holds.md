# Holding the watermark after a fault

## Problem

Release 0.2.0 protected only the producers that it called active ([active-producers.md](active-producers.md)). With default Kafka clients, a 5 s pause of one
log node changed about 500 rows, and a 35 s pause made 23% of the records of 200 producers late. Its rules guessed from the shape of traffic who deserved
protection, and ordinary producers did not qualify.

## Options

| option | outcome |
|---|---|
| more rules for more kinds of producer | rejected: there were twelve already |
| track each producer across a fault, until it sends a fresh record | rejected on traces of stock clients: in a 75 s pause, 270 of 360 delivered a fresh record before an older one, and an idle librdkafka producer can wait without any node seeing it |
| **timers after each fault, then the backlog's event times** | chosen. The log stores the facts, and the job file the durations |

Timers alone would stall the standard load for 75 s after a leader's pause. They are therefore skipped while all producers are steady, and then only suspend
`producer_timeout`. That also replaced the lists of absent producers that the nodes exchanged.

## Decisions within the timers

These were reasoned, and have unit tests.

- **Events on change, not repeats.** A full disk can last for days, and events stay on the heap. A report lists all ongoing faults, so a new leader need not know what the last one stored.
- **A short fault gets a short wait:** twice its duration. With 2.5 s for each 30 ms pause, a busy host would never be without a hold.
- **Each stalled commit is a fault of its own.** As a state, a slow disk would stop the watermark for ever.
- **A single old record starts no backlog.** At 1% duplicates, resent copies would each extend a hold by a second, for the 30 s in which they arrive.
- **A lack of space ends earlier holds after `failover_timeout`.** The job pins the input above its watermark, so otherwise each could wait for the other.
- **A cold start trails the clock.** The log cannot tell a producer's connection from a consumer's, so it cannot know when the first batch is near. While a topic has no record, no row is due and trailing costs nothing.
  The price is that the first 2 s of a new topic's rows are up to 2 s late.

## What failed

**A silence ended when any process answered.** The simulation's seeds 58 and 51 replaced a leader that had lost power. The new process answered, the hold ended, and
clients waited 30 s on the old connections: 360 and 991 late records. A silence now ends only if the same process answers, or its host resets a connection.

**Removing the pause events.** Producers with few records per partition need the leader's help to be awaited without latency. A flag on each batch, "no such producer has paused since the
previous batch", needs no events and no rate limit. But it advances the watermark only at batches. Cells are the P99 lag of the watermark in ms, in `TrafficModel`, 30 s, one seed:

| events/s, partitions, producers | 0.2.0 | a flag on each batch | pause events, the reader finds idle gaps | **pause events, the leader finds them** |
|---|---|---|---|---|
| 10,000, 150, 1 | 80 | 210 | 81 | 80 |
| 30,000, 150, 4 | 85 | 129 | 85 | 85 |
| 50,000, 150, 4 | 92 | 117 | 137 | 92 |
| 100,000, 150, 4 | 124 | 131 | 131 | 124 |
| 2,400, 24, 4 | 104 | 195 | 103 | 104 |
| 5,000, 12, 10 | 167 | 143 | 151 | 181 |
| 10,000, 12, 25 | 130 | 108 | 113 | 150 |
| 10,000, 12, 50 | 50 | 50 | 50 | 50 |

So the pause events stayed. The two rows that are worse than 0.2.0 are producers at the limit of steadiness. The probable cause is that one condition, "the age of the batch explains the gap",
replaced three narrower ones, so they stay steady a little longer.

**Wrong guess:** that a reader could tell idle gaps from a slowdown by append times. `ProducerSlowdownTest` failed at once; only event times or the whole shard show the difference.

# The two classes of late records

A late record is in class 1 if some node had evidence in time. That is a bug. It is in class 2 if two runs look the same to every node until the row is due, and need different rows.

## Class 1

| kind | evidence | state |
|---|---|---|
| a busy producer of few partitions pauses | it falls silent | [fixed](../bugs/late-records/bug-F108-partition-subset-producer.md) |
| a former leader's host shuts down | unanswered connection attempts | [fixed](../bugs/late-records/bug-F66-reboot-after-drain.md) |
| a leader is cut off and keeps its clients | no peer answers it | [fixed](../bugs/late-records/bug-F67-isolated-leader.md) |
| all log nodes lose their TCP state without a reboot | a new network namespace | [fixed](../bugs/late-records/bug-F68-lost-tcp-state.md) from Linux 5.14 |
| a Kafka follower crashes during an import | the import's own state | [fixed](../bugs/bridges/bug-F69-kafka-follower-crash.md) |
| a busy idempotent producer first uses a dead host after the hold | the silence | [fixed](../bugs/late-records/bug-F70-stale-metadata-after-hold.md) if it writes to a live node in the first 70 s. Later refusals would stall results after the hold, and [showed no gain](late-record-attempts.md) |
| a paused producer's event times are mostly in the future | those times | [fixed](../bugs/late-records/bug-F71-steady-producer-behind.md) |
| a continuous producer slows down | its batches in other partitions | [open](../bugs/late-records/bug-F71-steady-producer-behind.md): the attempt broke the latency promise |
| a continuous producer pauses often | it falls silent | [fixed](../bugs/late-records/bug-K7-frequent-producer-pauses.md) above 250 batches per second in a shard |
| a steady producer's pause outlasts its request timeout | the silence before its close | [fixed](../bugs/late-records/bug-starved-producer.md) |
| a client that lacks CPU reconnects, or exceeds `producer_timeout` in one shard | its retries, and its batches in other shards | [open](../bugs/late-records/bug-starved-producer.md) |
| a client waits at its limit of five requests | the unanswered requests | [fixed](../bugs/late-records/bug-K6-unexplained-late-records.md), but not for a lower limit or a slow handshake |
| an idempotent librdkafka producer stays at that limit | the same, and its batches' ages | [fixed](../bugs/late-records/bug-saturated-producer.md) for waits of up to 1 s, or `retry_timeout` if they grow gradually; also [across a leader change](../bugs/late-records/bug-leader-change-drops-read-clock.md) |
| another shard's stall blocks a producer's connection | the same | [fixed](../bugs/log/bug-stalled-shard-blocks-connection.md) |
| a commit stalls for much longer than the stall before it | the age of its oldest entry | [fixed](../bugs/late-records/bug-consecutive-stalls.md) |
| a removed leader's host shuts down | unanswered connection attempts | [fixed](../bugs/late-records/bug-removed-host-shutdown.md) |
| a batch is refused for a sequence gap or a full table | the refusal | [fixed](../bugs/late-records/bug-unreported-refusals.md) for up to 5 minutes |
| short-lived producers write beside steady ones during a fault | the fault, and their earlier starts | [fixed](../bugs/late-records/bug-short-lived-producers.md), except for the first such producer |
| all log processes are killed during a partition that they have detected | the silence in their last report | no bug: `FaultEventsTest` shows the hold |
| a producer pauses within its first 2 MiB in its only partition of a shard | it falls silent, and continues on no other node | [fixed](../bugs/late-records/bug-fleet-restart.md) for 100 ms, and open beyond. Its leader cannot tell it from a sticky producer that moves on, and [a lower threshold](../bugs/late-records/bug-sticky-producer-stalls.md) stalled jobs. Comparing producer ids between nodes [left a fifth of the late records](late-record-attempts.md) |

## Class 2

| kind | the run that looks the same |
|---|---|
| the application of a producer that is not steady passes an event on late | the event does not exist |
| the network delays a request of such a producer to a healthy log | the producer had nothing to send |
| a steady producer pauses for longer than `producer_timeout` | it has crashed |
| half of a backlog's event times are current, and the others old | the producer is current, and has resent older events |
| K5: a client that was idle, or that bootstraps, first uses a dead host so late that it retries after the hold | the client sends nothing |
| K5: so does a busy client that is not idempotent | it never uses that host. A refusal would move it, but loses the record of a client without retries, which sends the same requests |
| K4: all log processes are killed, and the network drops their resets, within 300 ms of its failure or only towards clients | a plain kill, with which the producer has ended too. Its rows are due within 60 s, and librdkafka returns [after 61 s](../bugs/late-records/bug-F78-power-loss-stall.md). A Java client returns after 30 s, so for it this is class 1: the fix would stall every kill of all nodes for that long, and [its prototype](late-record-attempts.md) was not kept |
| K2: a shared clock step is reversed | [all machines were suspended](../bugs/clocks/bug-K2-reversed-shared-clock-step.md) |
| K6: a client that may send is [slow by itself](../bugs/late-records/bug-K6-unexplained-late-records.md) | it has nothing to send |

In each case the other run needs its row on time and without the event, and this run needs a row with it.

## Tests and remedies

`KnownLateRecordsTest` has expected failures for a delayed record and a backlog with current event times, and `SteadyProducerTest` the slowdown's. K4 and K5 have expected failures too; [the redirect](redirect.md) has narrowed K5.

A larger `max_out_of_orderness` covers a delay up to that size, and delays every row by as much. A job without `event_time` has no late records, but counts each event at its append time: a backlog then counts as a burst.

## The fault matrix

Each load ran once at `4c001c02`, with 30 default producers and the default `max_out_of_orderness`, through [these faults](../../docs/performance.md#faults). Every late record was looked up in a packet capture, and none had reached a live node in time.

| load | records | late | trace | class |
|---|---|---|---|---|
| `java-keyed` | 1,057,365 | 0 | | |
| `java-keyless` | 1,308,271 | 14 | an idle sticky producer first sent to the silent host after 16 s, and retried 59 s later | 2, K5 |
| | | 47 | a new client started 68 s into that silence, and reached a live node 7 s later | 2, K5 |
| | | 192 | in the first 30 s, the cold load had them ready 491 ms or more after their event time | 2, K11 |
| | | 78 | in that period, they left a client that no response kept waiting | 2, K6 |
| | | 5 | the same, but a response had taken over 20 ms. They missed the limit by 15 to 43 ms | 2, K6, if the client was below its limit of requests. The tool does not say |
| `librdkafka` | 1,012,436 | 6 | a producer first sent to the silent host after 15 s, and timed out 60 s later | 2, K5 |
| | | 1 | an idle producer's first record, 17 s after a kill, left 524 ms late | 2, K5 |
| `librdkafka-keyless` | 964,935 | 1 | the same, after 16 s | 2, K5 |

At `cf30e8c9`, after a change for evicted producers, `librdkafka full-disk` and `java-keyed cold-start full-disk` were exact. `java-keyless kill pause-5 drain` had one late record of 246,048, which left its cold client late (K6).

A `librdkafka` run just before the fix of K7, with the cores to itself, had no late record. Its `pause-0.3` stalled results for 1.9 s, and its `cluster-restart` for 23 s beyond the commands.

## The promise check

Before that fix, `sparse-30k` had 16,883 late records with seed 1. A replay put those of its regular producers in class 1, since the fix leaves none of them. At `4c001c02`, these scenarios passed with no late record:
`producer-pause`, `log-failover`, `stock-timeouts`, `single-faults`, `multiple-faults`, `output-failover`, `one-log-node`, `many-partitions`, `sparse-30k`, `large-group`, `two-copies` and `sticky-100k`.
`commands` passed on idle cores. Beside a second cluster, one refusal took 2,147 ms instead of under 2 s.

`sticky-1k` failed in two of five runs, with one and three unexplained records. The first run had no capture. The three left their client 58 to 69 ms after their event time, with at most one request unanswered, after two pauses of its process.
The check excuses only the first pause, and is unchanged. No single node can tell such a pause from a move to another node's partition, so they are K6. Nodes that compared their producers could, as in the last row of class 1.

## After the wait for sticky producers

These runs had the watermark of `d5ff3d48`, and six cores each of a busy host. `java-keyless` and `librdkafka` were exact through `pause-5 kill drain partition-20 cluster-restart`, with the settings above.
With seed 1, eleven scenarios of the promise check passed with no late record. `large-group` was interrupted for lack of time. The others:

| scenario | outcome | class |
|---|---|---|
| `sticky-1k` | passed twice, with 1 and 2 records sent late. Just before, on overloaded cores, it failed twice, with 1 and 4 unexplained records, and with 24 without the wait | not traced. A producer that pauses and then moves to another shard is not covered |
| `sticky-100k` | passed once, and failed once with 4,391 late records within 2 s, of which 654 were unexplained. Neither producer had been steady by the check's rule | 1 in a [reproduction](../bugs/late-records/bug-starved-producer.md#sticky-100k): silences beyond the wait of 100 ms |
| `sparse-80k` | failed, with 34,973 late records, of which 2,190 were unexplained. All were of the producer that sends event times that are ahead. The printed ones were over 2 s behind before the first fault | 1 in a [reproduction](../bugs/late-records/bug-starved-producer.md): a reconnection and a gap beyond `producer_timeout` |

## Not classified

K12's soak and bridge runs were not repeated.

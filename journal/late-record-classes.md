# The two classes of late records

A late record is in class 1 if some node had evidence in time. That is a bug. It is in class 2 if two runs look the same to every node until the row is due, and need different rows.

## Class 1

| kind | evidence | state |
|---|---|---|
| a busy producer of few partitions pauses | it falls silent | [fixed](bug-F108-partition-subset-producer.md) |
| a former leader's host shuts down | unanswered connection attempts | [fixed](bug-F66-reboot-after-drain.md) |
| a leader is cut off and keeps its clients | no peer answers it | [fixed](bug-F67-isolated-leader.md) |
| all log nodes lose their TCP state without a reboot | a new network namespace | [fixed](bug-F68-lost-tcp-state.md) from Linux 5.14 |
| a Kafka follower crashes during an import | the import's own state | [fixed](bug-F69-kafka-follower-crash.md) |
| a busy idempotent producer first uses a dead host after the hold | the silence | [fixed](bug-F70-stale-metadata-after-hold.md) |
| a paused producer's event times are mostly in the future | those times | [fixed](bug-F71-steady-producer-behind.md) |
| a continuous producer slows down | its batches in other partitions | [open](bug-F71-steady-producer-behind.md): the attempt broke the latency promise |
| a client waits at its limit of five requests | the unanswered requests | [fixed](bug-K6-unexplained-late-records.md), but not for a lower limit or a slow handshake |
| an idempotent librdkafka producer stays at that limit | the same, and its batches' ages | [fixed](bug-saturated-producer.md) for waits of up to 1 s |
| another shard's stall blocks a producer's connection | the same | [fixed](bug-stalled-shard-blocks-connection.md) |
| a removed leader's host shuts down | unanswered connection attempts | [fixed](bug-removed-host-shutdown.md) |
| a batch is refused for a sequence gap or a full table | the refusal | [fixed](bug-unreported-refusals.md) |
| short-lived producers write beside steady ones during a fault | the fault, and their earlier starts | [fixed](bug-short-lived-producers.md), except for the first such producer |
| all log processes are killed during a partition that they have detected | the silence in their last report | no bug: `FaultEventsTest` shows the hold |
| a producer pauses within its first 2 MiB in its only partition of a shard | it falls silent, and continues on no other node | open. Its leader cannot tell it from a sticky producer that moves on, and [a lower threshold](bug-sticky-producer-stalls.md) stalled jobs. Comparing producer ids between nodes was not tried |

## Class 2

| kind | the run that looks the same |
|---|---|
| the application of a producer that is not steady passes an event on late | the event does not exist |
| the network delays a request of such a producer to a healthy log | the producer had nothing to send |
| a steady producer pauses for longer than `producer_timeout` | it has crashed |
| half of a backlog's event times are current, and the others old | the producer is current, and has resent older events |
| K5: a client that was idle, or that bootstraps, first uses a dead host after the hold | the client sends nothing |
| K5: so does a busy client that is not idempotent | it never uses that host. A refusal would move it, but loses the record of a client without retries, which sends the same requests |
| K4: all log processes are killed, and the network drops their resets, within 300 ms of its failure or only towards clients | a plain kill, with which the producer has ended too. Its rows are due within 60 s, and librdkafka returns [after 61 s](bug-F78-power-loss-stall.md). A Java client returns after 30 s, so for it this is class 1: the fix would stall every kill of all nodes for that long, and was not made |
| K2: a shared clock step is reversed | [all machines were suspended](bug-K2-reversed-shared-clock-step.md) |
| K6: a client that may send is [slow by itself](bug-K6-unexplained-late-records.md) | it has nothing to send |

In each case the other run needs its row on time and without the event, and this run needs a row with it.

## Tests and remedies

`KnownLateRecordsTest` has expected failures for a delayed record, a late first use of a dead host and a backlog with current event times. `SteadyProducerTest` has the slowdown's, and `FaultEventsTest` that of the dropped resets.

A larger `max_out_of_orderness` covers a delay up to that size, and delays every row by as much. A job without `event_time` has no late records, but counts each event at its append time: a backlog then counts as a burst.

## Not classified

The late records of K12, and those of K7 in `sparse-30k`, have not been traced. On five shared cores, `--seed 1` had 2 unexplained records in `sticky-1k`, and 1,188 of 3M in `sparse-30k`. `producer-pause` and `log-failover` passed.

The fault matrix ran `kill pause-0.3 pause-5 partition-20 drain rolling-restart cluster-restart` with 30 default producers, 2,000 events/s and the default `max_out_of_orderness`. librdkafka had one late record of 935,416, the first of an idle
producer. Java had 863 of 964,344, all before the first fault. Of 267 sampled ones, 256 left a slow client late, and 11 left late after a response that had taken over 20 ms.

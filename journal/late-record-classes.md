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
| another client first uses a dead host after the hold: it was idle, is not idempotent, or bootstraps from that host | the silence, but nothing about that client | open. A client may bootstrap at any time, so the hold would have to last until the host returns |
| all log processes are killed while the network drops their resets | the restart, which looks like a plain kill | open. Each upgrade and each kill of all nodes would stall for 75 s |

## Class 2

| kind | the run that looks the same |
|---|---|
| the application of a producer that is not steady passes an event on late | the event does not exist |
| the network delays a request of such a producer to a healthy log | the producer had nothing to send |
| a steady producer pauses for longer than `producer_timeout` | it has crashed |
| half of a backlog's event times are current, and the others old | the producer is current, and has resent older events |

In each case the other run needs its row on time and without the event, and this run needs a row with it.

## Tests and remedies

`KnownLateRecordsTest` has expected failures for a delayed record, a late first use of a dead host and a backlog with current event times. `SteadyProducerTest` has the slowdown's, and `FaultEventsTest` that of the dropped resets.

A larger `max_out_of_orderness` covers a delay up to that size, and delays every row by as much. A job without `event_time` has no late records, but counts each event at its append time: a backlog then counts as a burst.

## Not classified

The late records of K6, K7, K8 and K12, which were seen without a fault or on overloaded hosts, have not been traced.

# Why slow syncs reached the rows three times as long

## Problem

On one host with a busy disk, the rows' P99 was 616 to 787 ms over an input floor of 185 to 257. The suspect was the `delay` hold, which waits for twice a stall unless all producers are steady.

## Method

Real processes and the standard load, on eight cores of a shared machine that lost up to a third of its CPU time. A preloaded library delayed the log's `fdatasync` calls: all until one time (a *stall*), or each by S ms (*slow syncs*).
After each run, the stored input was replayed through the watermark. That gives the append time at which each barrier became due, whatever the machine did to the workers. Flight Recorder gave the flushes, commits and responses.

## Findings

**Wrong guess: the `delay` hold, for single stalls.** The standard load stayed steady in every partition through stalls of 40 to 500 ms of the disks, of one leader and of all log nodes, single and in series of up to eight.
The watermark trailed the slowest producer's newest event by 6 ms in the median and by 9 at P99, with 1,000 records/s for each producer and partition. With 300, it trailed by 22 and 28.

**1. Syncs in series.** With slow syncs, a row waited for 6 to 7 S, of which the floor counts two:

| wait | duration |
|---|---|
| in a Java client that has five unanswered requests | 1 to 2 S |
| for the sync that began with the commit that released the client, about 2 ms before its backlog arrived | S |
| for its own sync | S |
| for one more commit, since the read clock passes a blocked client only 5 ms after its next request | 0 to S |
| for the output's running sync, and its own | 1 to 2 S |

**2. The hold, after five seconds of them.** A producer had to cover all partitions for 200 ms without a gap, once in 5 s. With commits over 200 ms apart it could not, so the topic counted as irregular for 10 s or more.
The watermark then trailed by up to 2,454 ms where the producers trailed by 508, and a later stall of 250 ms cost 1,050.

## Changes

| change | effect |
|---|---|
| `SlowSyncGate`: while syncs are slow, the next flush follows the previous commit and the released producers' requests | removes one S of the client's wait, the running sync and the read clock's commit |
| each flush carries the current read clock | the gate's flush needs no tick |
| a backlog that covers all partitions keeps a blocked producer regular (`ProducerMonitor`) | no `delay` hold for the standard load |

Mean and longest time from a tick to its response in `InputScheduleTest`, in ms:

| S | without the gate | with it |
|---|---|---|
| 33 | 74, 97 | 54, 68 |
| 66 | 149, 226 | 105, 145 |
| 110 | 275, 396 | 171, 236 |
| 220 | 584, 836 | 338, 468 |

After a single stall, the gate delays the barriers that follow the slowest one by about 6 ms. So it starts at a sync of 40 ms, and ends below 20.

**The first limit on the gate's wait, 20 ms, was too short.** A log node that waited for a CPU missed it, and its read clock then needed the next commit. The wait is now half of the commit's duration, up to 60 ms.
It ends after 10 ms if a producer has had no response, since that one waits for the deferred flush.

## Real processes

Three alternating pairs at 30,000 events/s on the shared machine, with three single stalls, then 2 s of syncs of 100 ms and 8 s of 250 ms. All six recounts were exact, with no late record. Figures are in ms.

| | before | with both changes |
|---|---|---|
| P99 of the card rows | 3,015, 2,965, 2,789 | 1,483, 1,534, 1,490 |
| the input floor's P99 | 589, 580, 577 | 635, 647, 640 |
| P99 of the watermark's hold, from the replay | 2,405, 2,505, 2,368 | 438, 370; one run was not replayed |

The floor rises because it begins at the append, and records now wait less before it. Most of the gain there is the regular producers'. The gate alone is in the table above.
In a quieter run, single stalls of the disks of 60, 100 and 250 ms gave rows that were durable 101, 132 and 289 ms after the end of the disorder, against 58 in the median.

**No gain was shown on a real disk.** The idle host's disk was not slow that day. At 1M events/s, P99 was 179 and 140 before, over floors of 88 and 90, and 182 over 96 in one run with the gate, which then began at 20 ms.
The other three runs exceeded a time limit that had been set too low. The start at 40 ms followed from that run, and was not measured there.

## The typical path: nothing changed

In those runs, the last shard had a median barrier this long after the end of its disorder:

| until | ms |
|---|---|
| every producer had sent a later event to the shard | 7 to 11 |
| it had done so in every partition | 18 to 21 |
| the next tick's flush | 22 to 27 |
| its commit | 26 to 33 |
| the source had it | 27 to 34 |

Only the 5 ms until the flush are rounding. Ticks every 5 ms would save half of that for twice the syncs, and were not built. The 10 ms between the first two rows are the
[producer hold](tail-latency.md#the-producer-hold-cannot-be-shortened) of the partition whose last records were the most disordered. The floor's increase since 0.5.0 follows from one flush for each tick, and no row waits for an earlier one.

## The `delay` hold of other producers stays

A producer that waits for each acknowledgement queues its backlog in the application. It sends one record for each round trip, to any partition, so the log shows no saturated connection, and a partition's reader sees no
series of old batches. No stored fact says that it has caught up, so a shorter hold would make its records late.

# The slowest 1% of rows

## Problem

Every row waits for the slowest input shard, producer and member. `job status` gave one member's steps, so a slow shard or producer looked like a slow first shuffle.

## Tracing

| option | outcome |
|---|---|
| times in the barrier frames, as in the [runs on several hosts](../measurements/latency-on-hosts.md#tracing-the-shuffle) | rejected: every frame pays for them, and they show no pause of a log node or producer |
| a log line for each step | rejected: the data loop would write to the disk whose stalls are in question |
| **Flight Recorder events, joined by watermark afterwards** | chosen. They are off unless a recording asks for them, and the same recording has every process's safepoints and slow syncs |

[The benchmark's manual](../../benchmarks/README.md#tracing) defines the segments. The join compares the wall clocks of different processes, so on several hosts it is only as exact as those.

## Pauses

`benchmarks/run --trace --fault jitter:...` with 3 workers, 3 partitions and 6,000 events/s, C1 only, on three cores of a busy host. One run each. The median path was 96 to 107 ms.

| stopped | for, ms | slowest path beyond the median, ms | in segment |
|---|---|---|---|
| an input shard's leader | 97, 146 | 136, 198 | `input` |
| an output shard's leader | 70 to 197, eight stops | 78 to 233 | `append` |
| the producers | 51 to 184, eight stops | 77 to 198 | `hold` |

So a pause costs its duration and 10 to 50 ms. **Wrong guess:** that the hold of a `delay`, which lasts for twice the pause, or the median of a producer's position, would multiply it. With steady producers, both end with the first batches after the pause.

## The producer hold cannot be shortened

A steady producer holds the watermark at its newest event time in each partition. With 20 ms of disorder, the worst of 600 pairs of producer and partition trails the clock by about 16 ms at 1M events/s, and by over 20 ms in a few percent of the barriers. Those figures are computed.

Take a batch whose newest record is 15 ms old. Its producer may be prompt, or 14 ms behind with a next record that is 49 ms out of order. The log is the same in both cases, and in the second any higher watermark makes that record late.

| option | the record that it makes late |
|---|---|
| a fixed slack | any with more disorder than the rest of `max_out_of_orderness`, while its producer is behind |
| a slack that follows the observed disorder | the first one with more disorder than that |
| the newest event time of the whole request | those of an application thread that writes to some partitions, and pauses alone. The log would also have to decode values |
| the Kafka timestamp | those of an application that falls behind, since it stamps them later |

So the hold stays, and only the rounding around it can go.

## Ticks

Each distinct time that a source waits for costs its shard a sync. With barriers every 20 ms, the wait that a hold causes is:

| schedule | hold of 6 ms | 16 ms | 21 ms | syncs per barrier |
|---|---|---|---|---|
| release 0.5.0: each source's own estimate, then after 1, 2 and 4 ms | about 6 | about 16 | about 21 | up to one for each source and retry |
| fixed ticks | 20 | 20 | 40 | 1 |
| **the recent hold, rounded up to a step; one more step after a miss** (`FetchSchedule`) | 10 | 20 | 30 | 1, and 2 for the shard that missed |

Barriers at any step would need no second sync, but sources would then send different barriers, and the members would do two passes for one tick.

With these ticks and the log's flush schedule, one run of `tools/fault-matrix/run standard pause-0.3 kill rolling-restart` was exact: 4.3M records, none late, and stalls of 0.1 to 0.5 s.
It had three cores of a busy host. The ticks' gain in latency is computed, not measured.

## Jobs without `event_time`

Their watermark is the log's clock, but their fetches waited for the read clock too. That waits up to 100 ms whenever a sticky producer leaves a shard, and up to 1 s for a saturated librdkafka producer.
The standard load has neither, so only a trace with `--sticky` showed it. A fetch now says which clock it needs.

Three alternating runs of `benchmarks/run --append-time --workers 3 --rate 20000 --partitions 12 --load-options='--producers 1 --sticky'`. The cluster and its clients shared three cores of a busy host, with C1 only and the log in memory.
Cells are ms from the scheduled send to the consumer's unique row, and no run was recounted.

| fetch waits for | P50 | P99 | median `input` segment |
|---|---|---|---|
| the read clock | 60, 60, 80 | 122, 123, 139 | 43, 46, 56 |
| **the clock** | 14, 16, 27 | 25, 31, 70 | 2, 3, 7 |

Of the best run's 25 ms, `linger.ms` and the step account for up to 15.

## Not built

These were only reasoned about.

| candidate | why not |
|---|---|
| read from the first replica that has the data | the leader learns of a commit first, and needs no sync of its own for it. While it is paused, no replica's clock advances and the producers wait |
| shuffle records while they replicate | with `event_time`, a barrier's records were committed 25 ms earlier, and only the batches that prove its watermark are replicating. To overlap their commit with the first shuffle, the second barrier must wait for it, and a lost entry must restart the attempt. That gains the `input` segment or `decode` to `dedup`, whichever is shorter |
| a step of 5 ms for jobs without `event_time` | it gains 5 ms for twice the syncs. Stored changelogs combine counts within 10 ms, so the step would have to be fixed for each job |

## A slow worker

A worker that was stopped for 250 of every 280 ms kept its tasks for 12 s ([K42](../bugs/workers/bug-K35-K42-slow-nodes.md)). The rule needed 200 ms for 3 s, or 100 ms for 6 s, in two thirds of the probes.
But a probe arrives at a random phase of a pause, so its round trip was 57 to 250 ms, and only the row of 50 ms for 12 s applied.

| change | reason |
|---|---|
| the longest gap between a worker's messages, less the heartbeat interval, counts as its round trip | a gap contains the whole pause, and costs no further message |
| 100 ms for 1.5 s replaces the two rows above | a delay of 50 ms keeps the promised 250 ms, and one of 100 ms, at several steps of a barrier, does not. So the cost of waiting is not proportional to the delay |

In one run on real processes, the tasks left after 1.2 s, the longest stall was 570 ms, and the recount was exact.

The price is that a worker that is that slow for only 2 to 5 s now costs two restarts too. One pause, or one in every second, excludes nothing.

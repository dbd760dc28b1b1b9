# The main job on one host

All runs are on otherwise idle 32-core AMD EPYC guests with 128 GiB, whose memory was touched beforehand. Three log nodes share one virtual disk, or `/dev/shm`:

```sh
benchmarks/run --checkout CHECKOUT --workers N --rate RATE --seconds 36 --warm-up 16 --drain 3 --recount none [--data-parent /dev/shm] [--ramp 6]
```

Rates above 1M/s have a ramp of 5 or 6 s. Latencies are in ms, for the slowest topic. CPU is in µs per event, of workers, log and coordinators.
Unless a section says otherwise, a figure is **one run** without a recount, of a development version between 0.5.0 and 0.6.0. Guests differ by about 10% in CPU time.

## The last measurements of 0.6.0

Commit 033cd0bc and release 0.5.0 alternated at 1M/s in memory. The six runs of 033cd0bc were recounted: exact, with no late record. Those of 0.5.0 were not, for lack of time; its first on 150 workers had a core of steal.

| workers | version | P99 | P99.9 | workers' CPU | log | coordinators |
|---|---|---|---|---|---|---|
| 8 | 0.5.0 | 107, 105, 105 | 117, 118, 119 | 4.13, 3.87, 4.01 | 3.07, 2.82, 2.94 | 0.52, 0.48, 0.50 |
| 8 | new | 115, 114, 112 | 139, 140, 118 | 3.06, 3.00, 2.81 | 1.83, 1.75, 1.70 | 0.24, 0.24, 0.23 |
| 150 | 0.5.0 | 185, 175, 172 | 197, 184, 181 | 9.04, 8.81, 8.65 | 3.35, 3.19, 3.19 | 0.46, 0.45, 0.43 |
| 150 | new | 182, 179, 177 | 194, 197, 186 | 7.32, 7.13, 7.10 | 2.11, 1.95, 1.95 | 0.30, 0.28, 0.28 |

That is 67% and 75% of 0.5.0's CPU time in the medians, against a target of 40%. The highest rate under 250 ms has not doubled: it is about 2.5M/s on 8 workers, where 0.5.0 had a P99 of 258, and 1.5M/s on 150, as in 0.5.0.

| workers | version | P50 | floor's P99 | P99 in the load's first seconds |
|---|---|---|---|---|
| 8 | 0.5.0 | 91, 90, 90 | 65, 65, 65 | |
| 8 | new | 98, 97, 96 | 77, 77, 76 | |
| 150 | 0.5.0 | 143, 138, 136 | 76, 74, 73 | 1.4 to 1.8 s |
| 150 | new | 141, 138, 137 | 93, 92, 92 | 2.2 to 3.3 s |

Higher rates have one run each, without a recount:

| workers | events/s | P50 | P99 |
|---|---|---|---|
| 8 | 2.5M | 125; 178 with 0.5.0 | 228; 258 with 0.5.0 |
| 150 | 1.5M | 153 | 203 |

A job without `event_time` had a P99 of 23, 24 and 24 from the send, at 20,000 events/s on three workers and the disk, without a recount.

### What limits 150 workers at 2M/s

| version | P50 | P99 | floor's P99 | CPU | a log loop runs, waits for a CPU |
|---|---|---|---|---|---|
| ebd6f2d8 | 295 | 492 | 175 | 5.06, 1.69, 0.17 | 69%, 25% |
| aad3ca31 | 274 | 537 | 158 | 5.04, 1.68, 0.16 | 70%, 24% |
| with fetches in advance | 233 | 382 | 147 | 5.11, 1.64, 0.16 | 69%, 24% |
| and three I/O threads in each log node; two runs | 233, 262 | 347, 544 | 139, 177 | 5.29, 2.04, 0.17 | 50%, 40% |
| 033cd0bc, measured from second 26 instead of 16 | 235 | 338 | 137 | 5.12, 1.52, 0.17 | 70%, 24% |
| and the log nodes' autogroups at niceness -20 | 189 | 270 | 109 | 5.06, 1.68, 0.17 | 79%, 8% |

The host has 23 of 32 cores busy, 9 of them for the clients. A data loop runs for 6% of the time, waits for a CPU for 15%, and idles for 79%, while **the three log loops idle for 7%**.
So most of the log's wait for a CPU is priority: the harness gives its clients a niceness of -15. The harness was not changed, since the one run without that wait still misses 250 ms, with the loops 79% busy.

One guest lost 8 to 11 cores to steal at this load, and delivered only 1.0M to 1.4M/s. There, 3M/s on 8 workers fell behind until the load generator ran out of heap.

### Faults

All runs of `benchmarks/recovery` were in memory and exact. They are of different development versions, so they are no series of repeats.

| fault | setting | stall, ms |
|---|---|---|
| a worker killed | 20 workers, 267K/s, 62 s of state; d175a717 and a variant of it, twice each | 262, 194; 175, 163 |
| a worker paused | the same runs | 827, 864; 761, 795 |
| workers cut off from a log node | the same runs | 632, 647; 719, 618 |
| a rolling restart | 3 workers, 200K/s, 10 cores; the same versions | 596, 639; 450, 613 |
| the same | 033cd0bc, 8 cores | **1,222**, against a target of 1,000 |
| a burst from 300K to 1.5M/s | 8 workers, 20 cores; d175a717 | P99 182 |

Not measured: a schema registry, 1,000 idle topics in a steady state, and the baseline 97690cb beside this version.

## Against release 0.5.0 at 1M/s

Commit 97e701ea, in three alternating runs in memory, with `--recount deferred --recount-heap 24g`. All twelve were exact, with no late record. One had 0.3 cores of steal, and the others none.

| workers | version | P50 | P99 | floor's P99 | workers' CPU | log | coordinators | sum |
|---|---|---|---|---|---|---|---|---|
| 8 | 0.5.0 | 88, 90, 90 | 106, 104, 104 | 64, 64, 64 | 3.79, 3.82, 3.75 | 2.67, 2.71, 2.67 | 0.50, 0.52, 0.48 | 6.95, 7.04, 6.90 |
| 8 | new | 96, 97, 97 | 115, 116, 117 | 76, 77, 76 | 2.82, 2.97, 3.13 | 1.61, 1.65, 1.72 | 0.21, 0.22, 0.23 | 4.63, 4.84, 5.08 |
| 150 | 0.5.0 | 136, 137, 140 | 173, 173, 177 | 73, 73, 74 | 8.45, 8.61, 8.88 | 2.96, 3.00, 3.16 | 0.43, 0.44, 0.47 | 11.84, 12.05, 12.50 |
| 150 | new | 136, 137, 138 | 175, 176, 178 | 90, 90, 92 | 6.94, 6.94, 7.18 | 1.90, 1.93, 1.98 | 0.26, 0.27, 0.27 | 9.09, 9.14, 9.43 |

The engine takes 70% and 76% of 0.5.0's CPU time; **the target of 40% is missed.** On 8 workers the P99 is 39 to 41 ms above the floor, against a target of 40.
But it is **11 ms higher than 0.5.0's**, as is the floor, because input is flushed every 20 ms. The first seconds of a load have a P99 of 1 s on 8 workers in both versions, and of 1.8 to 2.1 s on 150, against 1.5 to 1.7.

## The disk limits the rate to 1M/s

Single runs had suggested that the 20 ms barriers and their simultaneous syncs had raised the P99 from 227 to 1,242 ms. **That guess was wrong.**
Both versions are fast for 20 to 28 s, and then their syncs take 100 to 470 ms. These four runs were recounted: exact, with no late record.

| 1M/s on the disk | P99 | highest one-second P99 in each 5 s, after the first | MB/s |
|---|---|---|---|
| 8 workers, 0.5.0 | 422 | 120, 120, 122, 114, 226, 482 | 486 |
| 8 workers | 418 | 151, 130, 126, 435, 469, 461 | 458 |
| 150 workers, 0.5.0 | 2,269 | 220, 191, 189, 517, 1,580, 2,757 | 458 |
| 150 workers, with 2 cores of steal | 1,488 | 415, 242, 275, 253, 1,075, 1,709 | 448 |

Nine writers that append and sync reach 2 GB/s for the first 10 to 16 GB, and then 450 to 490 MB/s. Overwrites of 2 GB reach 2.4 GB/s again, so the burst is probably the host's page cache.
Three replicas write about 465 bytes per event, so this disk cannot carry 2M/s at any CPU cost. At 0.65M/s for 60 s, the P99 was 133, and the input floor's 79.

## Rates in memory

| workers, events/s | version | P50 | P99 | floor's P99 | CPU |
|---|---|---|---|---|---|
| 8, 1.5M | 0.5.0 | 95 | 116 | 69 | 3.60, 2.56, 0.36 |
| 8, 2M | 0.5.0 | 113 | 156 | 79 | 3.28, 2.11, 0.28 |
| 8, 2M | two loops each; two runs | 118, 120 | 171, 187 | 88 | 2.72, 1.59, 0.12 |
| 150, 1.5M | 0.5.0 | 169 | 230 | 92 | 7.05, 2.62, 0.33 |
| 150, 2M | default | 251 | 440 | 148 | 4.99, 1.71, 0.15 |
| 150, 2M | 100 ms barriers | 262 | 425 | 139 | 4.74, 1.63, 0.15 |
| 150, 2M | workers kept off 8 CPUs | 264 | 473 | 150 | 4.98, 1.70, 0.16 |
| 150, 2M | workers under `SCHED_BATCH` | 247 | 363 | 140 | 4.97, 1.65, 0.15 |
| 150, 2M | an I/O thread in each log node | 217 | 362 | 130 | 5.12, 1.86, 0.15 |
| 150, 2M | such a thread for replication and consumers only; 0.2 cores of steal | 360 | 1,181 | 246 | 5.34, 1.87, 0.18 |

So the highest rate with a P99 under 250 ms has **not doubled**: 0.5.0 already has 2M/s on 8 workers, and 1.5M/s on 150.
At 2M/s on 150 workers, each log node's loop runs for 70% of the time and waits for a CPU for 23%, although nine cores idle. The clients take nine cores.
Those runs still improve at their end, to 347 to 368 ms by default and 274 to 321 with the I/O thread. Two others fell behind, with 1.4 and 2.7 cores of steal.
**Wrong guess:** that the workers' wake-ups displace the log's loops. Neither scheduling change halved that wait.

## Data loops

A local cluster had given its loops a quarter of the cores. It gives them half again, since latency comes before CPU.

| 8 workers in memory | P99, one loop each | two loops | workers' CPU, one loop | two loops |
|---|---|---|---|---|
| 1M/s | 123, 129, 134, 144, 152 | 117 | 2.5 to 3.0 | 3.08 |
| 2M/s | 229, 234 | 171, 171, 187 | 2.5, 2.6 | 2.7 to 2.8 |

## The path of a row

`--trace` on 8 workers with one loop each, at 1M/s in memory:

| barriers | paths | disorder | barrier | hold | input | decode to windows | append | total |
|---|---|---|---|---|---|---|---|---|
| 20 ms | median | 50 | 10 | 20 | 5 | 9 | 5 | 99 |
| 20 ms | slowest 1% | 50 | 15 | 23 | 16 | 19 | 11 | 132 |
| 10 ms | median | 50 | 5 | 20 | 4 | 5 | 3 | 87 |
| 10 ms | slowest 1% | 50 | 6 | 22 | 10 | 16 | 8 | 112 |

Barriers of 10 ms gain 12 to 20 ms, of which 11 are also in the floor, and cost 0.43 µs. The interval stays at 20 ms. Overlapping the input's commit with the first shuffle would gain at most 5 ms in the median.
At 375K events/s per loop, the slowest paths are in deduplication: 40 to 55 ms every 7 s, and once 157 ms. The likely cause is [ids that move to the log](../decisions/worker-cpu.md#the-stalls-of-deduplication).

A `--topic-retention` of seconds distorts the P99 of a short run. The log then erases records in its segments, and the first erasure stopped a loop for 130 ms, with 66 class loads and 14 deoptimizations.

## Low rates

| 20K/s | storage | P50 | P99 | the tail |
|---|---|---|---|---|
| `--append-time`, 3 workers, 12 partitions | memory | 13 | 54 | 21 to 24 before one stall of the log |
| the same, for 60 s | disk | 17 | 75 | the erasure, and syncs of 44 ms |
| `--append-time`, 3 workers, 150 partitions | disk | 15 | 84 | 23 to 28 before one stall |
| with `event_time`, 8 workers, 150 partitions | memory | 93 | 265 | the hold of a steady producer, up to 200 ms |

These four had such a retention. In the last, a producer has a record for a partition every 30 ms, so a position that falls back to the median of its latest records would explain the hold.

Without a retention, `--append-time --workers 3 --partitions 12 --rate 20000 --seconds 30 --warm-up 12` on the disk had a P50 of 15 and a **P99 of 22** from the send, in one run of 97e701ea. The target is 25.

## Peers on 8 cores

The engine and one log node or broker have 8 cores, with the data in memory:

```sh
benchmarks/run --engine-cores 0-7 --tool-cores 8-19 --parallelism 4 --partitions 8 --log-nodes 1 --coordinators 1 --seconds 50 --ramp 12 --warm-up 30 --drain 2 --data-parent /dev/shm ...
```

| engine and its options | events/s | P99 | workers' CPU |
|---|---|---|---|
| `--engine jet-incremental --workers 2` | 250K, 450K, 700K | 185, 193, 185 | 14.8, 9.5, 7.3 |
| `--engine spark-real-time --workers 1 --partitions 4 --load-options='--hot-merchant-share 0'` | 60K | 112 | 73.9 |
| `--workers 1 --cluster-options='--data-loops 4 --worker-heap 16g --jvm-option=-XX:+AlwaysPreTouch'` | 1.5M; two runs | 302, 210 | 1.9, 1.8 |
| the same | 2.4M | falls behind at 2.08M/s | 1.5 |

[The peers' limits](peers.md#the-limits-of-jet-and-spark) were found later. Here, Gangway's four loops sustain at most three times Jet's 700K/s, and about twice within 250 ms, at a quarter of its CPU time per event.

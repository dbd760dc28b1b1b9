# Running for weeks

## Problem

In a steady run of 23 minutes, the heap after young collections grew linearly: from 200 to 324 MiB in a worker, and from 31 to 104 in the active coordinator. No run had been longer than two hours,
and none had crossed a limit of 32 bits.

## Soak

`benchmarks/soak --minutes 100 --next-release DIRECTORY` ran the main job at 200,000 events/s on 4 workers, with 10M cards, a `retention` of 3 minutes and `max_out_of_orderness: 500ms`, on 7 cores of a shared host.
The build was `ebd6f2d8` with the trimming of `e38066c0`, so it lacks the later changes of the shuffle and the fetches. There was one run.

It had 48 faults, and then upgraded to the next release under load, in 130 s. **The verdict was `EXACT`**: 1,230,369,000 events, no failed send, no late record, no exclusion, and 451,440 compared lookups.
Of 3.4M lookups, 434 got an error, for at most 1.6 s. These are the nodes that were never killed, as the median of each quarter, in MiB:

| node | live heap | RSS | its part in the Java heap | descriptors | threads | disk |
|---|---|---|---|---|---|---|
| active coordinator | 33, 35, 34, 33 | 331, 346, 357, 364 | 123, 131, 133, 133 | 111, 111, 112, 112 | 56, 57, 57, 56 | 10, 12, 11, 10 |
| log node | 59, 59, 60, 59 | 802, 814, 859, 856 | 366, 379, 387, 397 | 202, 202, 200, 202 | 49 | 3,732, 3,781, 3,785, 3,701 |
| worker | 906, 896, 933, 902 | 1,845, 2,496, 2,499, 2,686 | 1,617, 2,267, 2,267, 2,457 | 96, 97, 97, 97 | 26 | 0 |

Live heap, descriptors, threads and disk are flat. **RSS is not flat over the whole run**, but changed by under 1% from minute 80 to 100 on each of the three. Its parts:

| part | growth from minute 10 to 100 | cause and limit |
|---|---|---|
| the worker's Java heap | 840 MiB, in two steps at faults | State that a restart drops is garbage until marking begins, at 75% of the heap of 3,072 MiB, and G1 keeps touched pages. The limit is `-Xmx` |
| the worker, outside it | none: 233 to 228 MiB | |
| the log node's Java heap | 40 MiB | the highest use so far, within `-Xmx`; the live heap is 59 MiB |
| the log node, outside it | 16 MiB, with a peak of 48 | direct buffers rise at faults, and fall again: 241 to 291 MiB |
| the coordinator | 37 MiB, and none after minute 80 | 12 in the heap, 7 of compiled code and 4 of direct buffers; the rest was not attributed |
| the metadata | 17.6 to 24.6 KB | not flat, but slowing. The histories of restarts, incidents and requests have fixed limits, which some did not reach |

- glibc's arenas kept freed memory. After three minutes of a short run, one `malloc_trim` returned 21, 45 and 23 MiB in the three roles. Nodes now call it once a minute (`NativeHeapTrimmer`). Its effect on latency was not measured.
- Each sample's class histogram is a full collection, which hides slow growth of garbage. The first ones also touch G1's marking bitmaps, which had looked like native growth of about 100 MiB in a worker.
- The longest stall at a fault was 2.1 s for a worker, 1.3 s for a log node and 0.4 s for a coordinator. **The upgrade stalled for 2.0 s**, while new workers took over with the seven cores shared among all nodes, the load and the recount.
  [Other rolling restarts](../decisions/restart-critical-path.md#what-lost) stalled for 0.6 s on 10 cores, and 1.2 s on 8. The printed catch-up time means nothing here, since its limit of 250 ms is below `max_out_of_orderness`.

### Earlier runs

The first ended after 43 minutes, because the script did not expect a status without an active coordinator. The second, at `34a4ed76`, lasted 58 minutes with 28 faults, and was exact. Its RSS rose by 11 to 22%.
The coordinator's sawtooth is the Raft log between two snapshots. Between faults, a worker's heap grew by about 0.2 MiB a minute, in `RecentAnswers` and the free lists of `BufferPool`, which both have limits.

The first run found that a job stayed uneven for good after one kill: 6, 4, 2 and 4 tasks, and heaps of 1,400 and 245 MiB. The lost pipeline had been divided for lack of slots, and the balancing move
took only whole ones (`TaskLayout`). With the fix, every worker had 4 tasks at the end of the second run.

## Counters

The source was searched for narrowing casts, packed fields, and `int` fields that only grow. Rates are for 2M events/s in 150 partitions. No counter overflows in four weeks.

| counter | width | reaches its limit after | then | checked by |
|---|---|---|---|---|
| offsets | 64 bits; 50 in the canonical order, 46 in the verifier | 2^31 in 1.9 days; 2^50 in 17 years and 2^46 in 407 days, if one partition has all events | the verifier reports an error | the seeds below |
| a producer's sequence | 31 bits | 1.9 days for a single producer | wraps, as in Kafka | `ProducerTest` |
| positions in a shard | 64 bits | 2^32 in 90 s at 50 MB/s | | the soak |
| positions of ids | 35 bits, relative | hours to days, by the number of key groups | the index takes a new base | `IdSetTest` |
| relative times of window entries and step counts | 32 bits | 25 days | a new chunk or base | `WeeksTest`, `LongStateTest` |
| a silence in a fault report | 27 bits | 37 hours | saturates, far above every timeout | reading only |
| epochs | 64 bits | 2^31 in 248 days at 100/s | | reading only: 0 means "none", so they cannot start high |
| attempts, leader epochs, topology versions | 64 bits; 35 for a leader epoch in a term; 31 in Kafka's metadata | 68 years at 1/s | Kafka's value saturates | the seeds below |
| elections within a leader epoch | 28 bits | 8 years at 1/s | | reading only |
| evicted producers of a shard | a Bloom filter of 2^18 bits that is never cleared | 19% false positives after 56,000 producers | such a producer may start at any sequence, as in Kafka. Even with a full filter, its batch [overtakes no refused one](../bugs/kafka-clients/bug-evicted-producer-loses-records.md). It only gets no `OUT_OF_ORDER_SEQUENCE_NUMBER` after an accepted loss of all its batches | reading only |

In a temporary copy, every partition began at offset 2^31 - 40 through the offset floor, and attempts, topology versions and leader epochs began at most 8 below 2^31.
Seeds 1 to 40 passed, with 797 faults and 858,899 records.

## Simulated weeks

`WeeksTest` runs 15 rounds of traffic with a kill, and advances all clocks by four days after each. Its ids and window last 26 days, and its first nodes never restart. The rows equal the recount.

| way to pass the time | outcome |
|---|---|
| simulate every second of an idle job | abandoned: 13 minutes of CPU did not finish the first day |
| pause all hosts | 376 s for 60 days, since the models of Raft and of the consumers keep ticking |
| **skip the time** | 16 s. It crosses 2^31 and 2^32 ms, but shows no growth that depends on the number of epochs |

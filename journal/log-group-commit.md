# How often a shard flushes

## Problem

The leader wrote and replicated after every loop task. Each flush costs a sync on three replicas, about 0.25 ms of CPU and three disk requests each, and ten hand-offs between threads. With many workers,
appends arrive one by one, so the log synced as fast as the disk allowed.

## Measurement

Separate runs differed more by the hypervisor's steal than by the interval: at 150 workers, 4 ms looked twice as slow as none. So one run (40 workers, 700K events/s, 14 ms epochs, three replicas on one disk)
switched the interval every 3 s. Each row is the mean of four periods. Cores exclude the compilers.

| interval | log cores | disk requests/s | median of each second's P50, ms |
|---|---|---|---|
| none | 3.83 | 13,700 | 154 |
| 2 ms | 4.21 | 15,700 | 134 |
| 4 ms | 3.76 | 13,200 | 135 |
| 8 ms | 3.17 | 8,100 | 146, or 131 without two seconds of the start's backlog |

**Wrong guess:** 4 ms would be enough. A busy disk already takes about that long for a sync, so only 8 ms groups more. Its latency was no worse: the input's wait hides in the watermark's, and the disk's queue is shorter.

## Choice

A quiet shard should not wait 8 ms to save nothing. The interval after a flush is 2 ms for each batch entry in it, at most 8 ms, so it reaches the maximum above one entry in 2 ms. Commits, fences and clock entries
flush at once.

The price shows on a small cluster. One run of 8 workers at 300K events/s switched this rule's maximum every 3 s; latencies are medians of each second's value:

| maximum | log cores | disk requests/s | P50 | P99 |
|---|---|---|---|---|
| none | 4.76 | 22,200 | 106 | 147 |
| 2 ms | 4.68 | 21,800 | 107 | 141 |
| 4 ms | 4.39 | 17,700 | 116 | 146 |
| **8 ms** | 4.01 | 15,100 | 115 | 151 |

About 9 ms of the median buy a sixth of the log's CPU and a third of its disk requests, and those limit the large cluster.

Waiting for the previous flush to commit was reasoned about: between hosts it adds a round trip, and a slow follower would set the pace.

A write and its sync are also one task of the disk thread now, which saves a wake-up of the loop.

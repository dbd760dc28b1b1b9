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

A quiet shard should not wait 8 ms to save nothing. The interval after a flush is 2 ms for each batch entry in it, at most 8 ms, so it reaches the maximum above one entry in 2 ms. Fences and clock entries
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

## Job shards

Two later changes remove waits from a job shard. Each was measured against its parent commit, alternately, with
`benchmarks/run --workers 8 --rate 600000 --ramp 8 --seconds 45 --warm-up 20 --drain 2`. All runs were exact. Latency is that of the unique rows, in ms. The first run of each comparison was the first in a new VM.

| change | | P50 | P99 | log cores |
|---|---|---|---|---|
| rows are shown before their `COMMIT` entry is replicated, and that entry joins the next flush (`d0426ac`) | before | 119, 109, 110, 108 | 200, 137, 141, 137 | 5.4, 3.8, 3.9, 3.7 |
| | after | 107, 109, 107, 107 | 132, 138, 132, 132 | 3.4, 3.6, 3.4, 3.4 |
| an epoch's appends share one flush, at the last of them (`9adb5c1`) | before | 125, 110, 107, 106 | 294, 148, 137, 139 | 5.2, 3.7, 3.4, 3.4 |
| | after | 110, 105, 103, 104 | 152, 136, 132, 133 | 3.8, 3.4, 3.2, 3.3 |

The first was expected to gain 8 ms, and gained 2; a round of replication is short on one host. For the second, one run at 800,000 events/s switched among four rules every 3 s:

| rule | P50 | P99 | disk requests/s |
|---|---|---|---|
| the interval alone | 104 | 120 | 13,900 |
| the last expected append flushes at once | 100 | 117 | 12,900 |
| also, earlier appends wait for it (chosen) | 96 | 114 | 10,200 |
| also, input shards wait at most 3 ms | 94 | 114 | 14,700 |

**On 150 workers and 15 hosts, neither a gain nor a loss could be shown.** Runs of 55 s at 2M events/s alternated on the same hosts, without a recount. Latency followed the round trips of a UDP probe, not the commit:

| commit | median second's P50, P99 | probe's P99, P99.9 |
|---|---|---|
| `da9be78` | 654, 969 | 27, 94 |
| `9dcc498` | 1,329, 1,827 | 30, 131 |
| `da9be78` | 580, 758 | 24, 78 |
| `9dcc498` | 218, 309 | 17, 48 |
| `da9be78` | 201, 270 | 13, 32 |
| `9dcc498`, ended early by a time limit | P99 of 251 to 289 in its last four samples | |

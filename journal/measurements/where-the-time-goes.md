# Where the time goes

## Questions

One host of 32 cores cannot give each of 150 workers a core, and has no network between them. So only separate hosts can answer these:

1. At the brief's size, when have half, 90% and all of the workers finished each phase of a barrier, and what do they do until then?
2. What gives way first at twice the brief's rate?
3. Do the changes that follow from the answers bring the P99 under 250 ms, and how long do faults take then?

The smallest cluster for that has the brief's 150 worker hosts, and 21 log nodes, whose disks hold one run.

## Method

The unchanged job and the standard load at 2M events/s, on the layout of [the earlier runs](separate-hosts-0.6.0.md#method): unselected VMs on shared servers, with tunnels between them.
The load starts at a quarter of its rate for 10 s. Workers and log nodes record the events of `benchmarks/run --trace`, and `harness/phases.py` summarizes them. Shares of time are from `/proc`, for each thread.

The job is a stream, so its unit of work is a barrier, of which there are 50 in a second. All times are in ms after the barrier's watermark, which is the event time of its last rows.

## The first table

It was taken after the first change, [detours](../decisions/shuffle-detours.md), which the [earlier trace](separate-hosts-0.6.0.md#the-tail) had called for. Commit `c2a35857`, seconds 35 to 83 of one run, so with a quarter of the full state. Its recount was exact, with no late record of 155M.

| | typical (P50) | slowest 1% (P99) | limit |
|---|---|---|---|
| a card row, at its consumer | **194** | **915**; 325 in the median second | **63** |

The limit is the job's 50 ms of disorder, plus 13 for the shortest path at this hardware's idle times: two commits of a round trip (2) and a sync (1) each, five one-way messages (1 each: fetch, two shuffles, append, consumer),
and the measured computation of a barrier (0.5 to decode, 0.5 to deduplicate, 0.6 for the windows). Capacity is no limit: the data loops are 8% busy, and a log disk 28%.

| phase | of | typical barrier: half | 90% | last | tail | slowest 1%: half | 90% | last | tail | limit |
|---|---|---|---|---|---|---|---|---|---|---|
| input has arrived | 21 shards | 78 | 94 | 119 | 25 | 76 | 88 | 701 | **613** | 54 |
| decoded and sent | 12 readers | 85 | 107 | 123 | 16 | 82 | 119 | 726 | 607 | 55 |
| first shuffle | 150 workers | 130 | 136 | 149 | 13 | 731 | 736 | 754 | 18 | 56 |
| deduplicated | 150 | 131 | 137 | 152 | 15 | 734 | 741 | 820 | 79 | 56 |
| second shuffle | 150 | 160 | 166 | 176 | 10 | 835 | 861 | 903 | 42 | 57 |
| windows | 150 | 160 | 166 | 179 | 13 | 838 | 864 | 955 | 91 | 58 |
| rows durable | 150 | 179 | 190 | 212 | 22 | 921 | 981 | 1,035 | 54 | 62 |

A shuffle cannot end before the last of the previous phase, so the tails add up: 41 ms from half of the shards to the last, and 21 from half of the workers to the last deduplication.

| share of the time, on average | computing | sending (in the kernel) | on disk | waiting for a core | waiting otherwise |
|---|---|---|---|---|---|
| a worker's data loop | 6.6% | 1.7% | none | 0.5% at the median host | 91% |
| a log node's loop | 31% | 16% | its disk is busy for 28%, beside the loop; a sync takes 1.0 ms, and 9 at P99 | 2.1% | 51% |

Barriers overlap, so those shares hold for any interval. Of the 190 ms until 90% of the workers have finished a typical barrier, one worker computes it for about 1.5. The rest is waiting:

| for | ms |
|---|---|
| the job's allowed disorder | 50 |
| the next barrier, and the producers' positions | 20 |
| a typical shard's commit and fetch | 8 |
| **the last shard and its reader** | 45 |
| the first shuffle's two hops | 7 |
| **the last worker's deduplication** | 21 |
| the second shuffle's three hops | 8 |
| the rows' commit | 30 |

| the last ones | why | evidence |
|---|---|---|
| input shards | **a slower machine** | two shards were last in 46% of the barriers. One's log host lost 1.1 cores to its neighbours, and the other's reader 0.7 of its 2 |
| workers | **a slower machine** | those with the most steal: two hosts had 38 to 49% of each phase's tail. They took up to 88 ms for a step of 0.5. At least five hosts lost 0.3 cores or more, and which ones changes within minutes |
| the slowest 1% | **a fault**, then waiting for others | a log node was excluded because one worker had no answer from it. Its input shard got a new leader, and the watermark waited for the producers. In the same seconds, one commit of another shard took 489 ms, with syncs under 22 |
| nobody | more work | no busy key or worker was among the last. The busiest loop ran for 26% of the time |

So the machines mostly wait, and for the tail. Less work for each would gain at most 2 ms. The changes that follow are to repeat a slow connection's messages, to move the roles that everyone waits for off slow hosts, and to exclude no healthy node.

## Pushing further

These runs were not recounted. Except in the last, the hosts' clocks were up to 46 ms apart, which was noticed only from impossible orders in the trace. **The first wrong guess** followed from that: one worker seemed to have a slow link, and three shards to lag by 60 ms.

| run, at `ebd6f2d8` | result | first limit |
|---|---|---|
| 2M/s for 75 s, at full rate from the start | P50 229, P99 507. **8M records were late** in the first 15 s | cold producers fell 5 s behind their schedule. Later, 28 stalls of over 150 ms on a shuffle's last hop were the tail |
| 2M/s for 385 s, with full state | P50 270, and P99 454 in the median second; no late record of 755M | the same tail. Full state changed no operator's median duration by more than 0.2 ms |
| **4M/s** for 70 s | keeps up, with P50 0.9 s and P99 2.4 s; 1.2% late | one input shard, whose log host lost 3.1 of its 8 cores; the last shard was 430 ms behind half of them. The median data loop was 9% busy |
| 2M/s with **every record 20 s late**, by a late start of the load | **falls behind**, at 1M/s | corrections; the loops were 26% busy, and the log wrote twice its usual bytes |

## After the changes

Commit `8137a4e9` adds fetches in advance and relayed fetches, readers that survive a restart, and [moves of starved relays](../decisions/starved-relays.md). They were not run on these hosts one by one, and each loan had other hosts.

One run of 110 s at `233bbead`, without a recount, had **P50 131, P99 196 and P99.9 247** from second 30 on. It suggested that the promise was kept. **That guess was wrong:** three runs with full state all missed it.
They had the same worker hosts, and each had new log hosts. The next run's log hosts were started during seconds 60 to 130 of runs 1 and 2.

| run | seconds 300 to 360: P50 | P99, by topic | floor's P99 | median second's P99 | seconds 30 to 360: P99 | seconds under 250 ms | what fell into the last minute |
|---|---|---|---|---|---|---|---|
| 1 | 150 | 268 to **282** | 129 | 215 | 311 | 68% | a relay move |
| 2 | 151 | 384 to **399** | 249 | 216 | 468 | 55% | two log nodes were excluded as slow; one lost 2.5 of its 8 cores |
| 3 | 146 | 276 to **289** | 202 | 204 | 451 | 70% | a relay move |

Other figures than those by topic are of the card rows. No record of 2,373M was late. All unique rows were exact.
So were the count rows of about the first 180 s, after which each share of their recount ran out of its 25 GiB of heap, of which the default lookahead takes a quarter.
Run 3's count rows were recounted again in 21 shares, with `--lookahead-mib 600` and 27 GiB. Seven were exact through all its faults. The kernel killed the other 14, whose hosts also ran a log node.
That lookahead was too short for the merchant rows: their shares counted differences, and the four that finished had none once `verify` had started again with a longer one. Those of the killed shares were in the first 100 s, which the first recount had found exact.
**So the count rows of runs 1 and 2 are unchecked with full state, and two thirds of run 3's.** Give each share a host of its own.

This is run 2 from second 305 to 355, after those exclusions. The limit is still 63 ms, so the typical row takes 2.4 times that, and took 3.1.

| phase | typical barrier: half | 90% | last | tail | slowest 1%: half | 90% | last | tail |
|---|---|---|---|---|---|---|---|---|
| input has arrived | 82 | 95 | 105 | 10 | 83 | 103 | 170 | **67** |
| decoded and sent | 89 | 100 | 106 | 6 | 94 | 153 | 171 | 18 |
| first shuffle | 105 | 114 | 122 | 8 | 173 | 182 | 199 | 17 |
| deduplicated | 105 | 114 | 122 | 8 | 174 | 183 | 203 | 20 |
| second shuffle | 123 | 131 | 138 | 7 | 206 | 215 | 223 | 8 |
| windows | 123 | 132 | 139 | 7 | 207 | 216 | 225 | 9 |
| rows durable | 138 | 150 | 166 | 16 | 233 | 258 | 293 | **35** |

Clock errors of up to a few ms remain, since half of the workers cannot finish a shuffle before its last sender. A data loop computed for 6.8% of the time and sent for 1.8%, and a log node's loop for 29 and 16%; the disks were 25% busy.
Of the 150 ms until 90% have finished, a worker waits 50 for the disorder, 32 for the barrier, the producers and a typical commit, 24 for the last shard, 17 for the shuffles, and 27 for its rows' commit.

### What stands in the way

**Slower log hosts.** In each run two to four of the 21 lost a core or more to their neighbours. Every row waits for every input shard, and a shard has one leader, which stock producers must use.

- The input floor alone, which no engine behind this log can beat, had a P99 of 129, 249 and 202. In the short run that kept the promise it had 93.
- Moving a leader away costs more than it saves within a minute: the watermark then waits for the producers' retries, and the exclusions in run 2 gave seconds with a P99 of 750 to 830.
- Repeating work cannot help there, since the records have not been committed anywhere yet.

Not tried: giving input leaders only to the few fastest log hosts, before producers depend on them; a change of leader that forwards requests, so that no producer retries; and moving a relay without a restart.
A relay move costs two seconds with a P99 of 450 to 580, and came every 5 minutes in runs 1 and 3.

### Faults with full state

One each, after the measured minute of runs 2 and 3, with 595M ids. Figures are in s, at the consumer of the card rows. The last column is commit `661d210f`.

| fault | stall | back at the usual latency | target | before |
|---|---|---|---|---|
| a worker killed | **1.0** in the slowest partition; 0.45 until the job's first commit | 1 | 0.5; 3 | 0.66; 2 |
| a worker paused | **1.07** | 2 | 1; 3 | 1.35; 2 |
| all workers paused for 15 s; from the pause's end | 1.3 | 10, with no exclusion | 10 | 3.3; 15 |
| all workers killed; from their registration, 5.3 s later | 4.6 | 13 | 5; 20 | 4; 22 |
| a zone killed, with the active coordinator | **4.4** | 8 | 3; 15 | 1.6; 2 |

In the last, the new coordinator was active after 0.55 s, but took 1.9 s more to find the 57 killed nodes lost. The cause is not known.

Two further runs were spoiled, because their loads started late. The start time has to follow from the job's submission, since a new host may take 100 s to get its files and touch its heap.

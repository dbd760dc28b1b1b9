# 0.7.0 at full size

## Questions

One host has one disk for three replicas, no network, and a fifth of a core for each of 150 workers. So it cannot answer these:

1. At 2M events/s on 150 workers, which phase has the tail, and which restarts and exclusions happen without a fault?
2. What limits the drain of a 60 s backlog: a reader, a relay, the log, a disk or the network?
3. Do the changes that follow bring P99 under 250 ms and the drain to 15M events/s, and what do faults cost then?

The smallest cluster for that has 18 log hosts, whose disks hold 150 s of the topics, and 15 hosts for the 150 workers.

## Method

The unchanged job and the standard load, at the full rate from the start, with default settings and 150 s of topic retention. The hosts are unselected VMs on shared servers in three zones, with tunnels between them and an idle round trip of 2 ms:
18 log hosts of 6 cores, 15 worker hosts of 8 cores with ten workers of 5 slots and 2 GiB each, three coordinators, four load hosts, and a host for the latency of each topic. Clocks agreed within 1 ms.

Two more hosts recount one key in 200 and the hot merchant with stock clients, live: unique rows, rows plus corrections, and lookups. They check every record's offset, and their count of the input is compared with the load's acknowledgements.

Traces are those of `benchmarks/run --trace`, and shares of time are from `/proc`. **Steal** is the time for which a host's virtual cores wait for real ones, in cores. It is mostly a delay at each wake-up.

## Before the speed work

Commit `97c46035`, one run of 1,040M records, with an exact recount and no late record. From second 30 to 358, the card rows had a **P50 of 279 ms and a P99 of 873**, over an input floor of 97 and 254. The limit is [63 ms](where-the-time-goes.md#the-first-table).

This is second 300 to 330, in ms after the barrier's watermark:

| phase | typical barrier: half | 90% | last | tail | slowest 1%: half | 90% | last | tail | limit |
|---|---|---|---|---|---|---|---|---|---|
| input has arrived | 89 | 125 | 201 | **76** | 82 | 113 | 485 | **372** | 54 |
| first shuffle | 212 | 230 | 257 | 27 | 449 | 465 | 518 | 53 | 56 |
| deduplicated | 213 | 233 | 273 | 40 | 450 | 474 | 559 | 85 | 56 |
| second shuffle | 288 | 302 | 331 | 29 | 578 | 598 | 650 | 52 | 57 |
| windows | 289 | 304 | 341 | 37 | 580 | 601 | 672 | 71 | 58 |
| rows durable | 322 | 351 | 409 | 58 | 622 | 671 | 854 | 183 | 62 |

| share of the time | computing | sending (in the kernel) | on disk | waiting for a core | waiting otherwise |
|---|---|---|---|---|---|
| a data loop | 6% | 2% | none | 5% | 87% |
| a log node's loop | 30% | 17% | its disk is 26% busy | 5% | 48% |

The last ones were last because of **slower machines, and those were worker hosts**. Three of the 15 had a steal of 4.6 to 5.3 while they received 1 to 1.7 cores; the median host had 0.6.
Two of them had about 80% of the critical path in the shuffles and operators, and their readers most of the `input` segment. The coordinator never excluded one of them, and only some workers of the other two.
Second 105 had a P50 of 147 and a P99 of 192, so the design can keep the promise on these hosts.

**Wrong guess:** that the log hosts had the tail, as in [0.6.0's runs](where-the-time-goes.md#what-stands-in-the-way). Their steal was at most 2.3.

Without a fault, six minutes had three restarts for slow workers and four exclusions of log nodes. The cold start had a P50 of 3 to 7 s for 17 s.

### A backlog of 60 s

The first row came 13 s after `job resume`, of which the restore took 12.5. The job then processed **2.5 to 3.5M events/s**, and had not caught up when the load ended 100 s later.

Nothing was busy: a reader's loop ran for 20 to 30% of the time, a log node's for 44%, and the disks for 33%. The first shuffle took 1.1 s at the median, so the rate was a window of bytes divided by the latency of the five slowest hosts.

The limit is the log hosts' network. With all 18 sending to each other, each received 166 to 434 MB/s, and 277 at the median. Each wrote at least 820 MB/s with syncs, in a burst of 3 GB.
A drained event costs each of them about 17.5 bytes each way, so the slowest host allows about **9M events/s**, and the median one 15M.

## While the changes merged

Each row is one run on other hosts, from second 30 on. The pool's contention changed more than the code did, so **the rows do not compare the commits.** All were exact, and had no late record in these seconds.

| code | seconds | P50 | P99 of the card rows | median second's P99 | floor P50, P99 | worker hosts |
|---|---|---|---|---|---|---|
| `97c46035` | 328 | 279 | 873 | | 97, 254 | three to five starved at a time |
| `65234df5`, with the first drain, overlap, flush gate and handover | 208 | 127 | 433 | 189 | 77, 205 | up to three |
| `1ce30a8f`, with the handover and the cold start's hold | 300 | 276 | 1,251 | 446 | 100, 344 | five to seven; nine [moves that did not pay](../decisions/paying-restarts.md) |
| `20ff5b60` | 278 | 174 | 1,163; 2,339 for the unique rows | 278 | 84, 198 | up to seven |

In the last, the two restarts for a slow worker gave the worst seconds (1,827 and 1,720). Four moves off starved hosts had 284 to 490 at their switch; the ten seconds after three of them were better than those before.

This is the second row, from second 170 to 230:

| phase | typical barrier: half | 90% | last | tail | slowest 1%: half | 90% | last | tail | limit |
|---|---|---|---|---|---|---|---|---|---|
| input has arrived | 78 | 83 | 89 | 6 | 80 | 87 | 216 | **129** | 54 |
| first shuffle | 90 | 91 | 93 | 2 | 221 | 227 | 238 | 11 | 56 |
| deduplicated | 91 | 92 | 94 | 2 | 222 | 229 | 257 | 28 | 56 |
| second shuffle | 97 | 98 | 99 | 1 | 271 | 277 | 306 | 29 | 57 |
| windows | 97 | 98 | 100 | 2 | 272 | 279 | 323 | 44 | 58 |
| rows durable | 107 | 112 | 116 | 4 | 294 | 307 | 420 | **113** | 62 |

A typical row waits 50 ms for the disorder, 15 for its barrier, 20 for the producers, 16 for the input's commit and fetch, 9 for the shuffles and operators, and 18 for its own commit. So **the median is at twice the limit**.
One worker host, which lost 4.3 cores from about second 214 on, had about 80% of what the slowest 1% took beyond that. The other bad seconds were those of three log hosts, each until its leaders moved.

### Side by side

`57cfe847` and `97c46035` ran at the same time on the same hosts, each with its own 171 nodes and 1M events/s, for 210 s. Both were exact, with no late record. One run.

| | P50 | P99 | median second's P99 | floor P99 | restarts under load | median P99 of the first 20 s |
|---|---|---|---|---|---|---|
| `57cfe847` | 282 | 1,597 | 425 | 485 | 1 | 8,500 to 9,200 |
| `97c46035` | 307 | 1,629 | 468 | 370 | 4 | 1,700 to 2,100 |

**That shows no gain in P99.** Nine of the 15 worker hosts lost 1.5 cores or more, and one load host 4.8, so both waited for the same producer and hosts.
The new code's cold start was far worse. Its nodes were 30 s younger, and it restarted in second 4; we did not separate those from [the longer hold](../bugs/late-records/bug-A23-cold-start-gaps.md).

## Faults

`20ff5b60`, once each in one run of 17 minutes, with full state. The log had all 2,040,900,000 acknowledged records, and the sampled rows with their corrections were exact. The last column is one run of 0.6.0 on the same layout, on other hosts.

| fault | card rows at the consumer | 0.6.0 |
|---|---|---|
| a log host is silent for 90 s | 1.8 s late at first. Then another replica's disk stalled by itself: up to 11.5 s late, and **241,508 records were late** ([fixed since](../bugs/late-records/bug-stalled-neighbour-shard.md), in the simulation) | 1.7 s |
| a worker host is silent for 25 s | 2.0 s late | 1.1 s |
| a log disk at 10 MiB/s; 3% packet loss on a worker host | no change beyond the noise | the same |
| a zone with the active coordinator is cut off for 60 s | **16 s late**, and again 3 to 4 s as the job grew back | 5.4 s |
| 1% of the events are 0 to 20 s old, for 45 s | 2.6 to 3 s late for the first 12 s, then as usual. 881,534 of those 900,000 were late | 2.6 s throughout |
| a suspension of 60 s | the first row after 5 s; caught up after **23 s**, at 9M to 10M events/s | 11 s; 59 s |
| all nodes are killed, and started 14 s later | a first row after 24 s, and caught up after **62 s**, both from the kill. No lookup was answered for 25 s | 152 s |
| a stage is added | 1.1 s late, briefly | 2.5 s |

The zone's cut came 30 s after the slow disk had ended, and the log reported shards without a majority for 13 s. That was a second fault. The disk of `log-10`, in another zone, stalled by itself from about 4 s before the cut until 14 s after it: it was 100% busy with 2 to 5 writes per second, instead of 1,600.
Three shards had one replica there and one in the zone, so no majority could sync. They served again in the 4 s in which that disk recovered.
**Wrong guess:** that the slowed disk's replicas were still catching up. Its writes had returned to the usual rate 20 s before the cut.
In all, log nodes were excluded 14 times.

## Pushing further

| run | result |
|---|---|
| 4M events/s from a cold start, 90 s, `20ff5b60` | keeps up, with no late record. From second 30 on, P50 342 and P99 2,803, over a floor of 113 and 505. The card rows were exact. The other recount was stopped when it had read two thirds of the input, so its differences mean nothing, and those rows are unchecked |
| 1M events/s with event times up to 20 s old, so 98% late; 60 s, `1ce30a8f` with the handover | the rows were up to 13 s late for 40 s, and then under 1 s. The corrections, about 3M a second, were 86 s behind 25 s after the load. Not recounted |

## On 150 worker hosts

The same, with one worker on each of 150 hosts of 2 cores. Three runs of 330 s followed each other on the same hosts. The last column is the median of the card rows' P99 in each 5 s, from second 30 on.

| run | code | P50 | P99: card, unique, merchant | floor P50, P99 | recount | 5 s |
|---|---|---|---|---|---|---|
| 1 | `3535a745` | 132 | 315, 287, 279 | 75, 117 | exact, none late | 180 |
| 2 | `65da08e3` | 138 | 822, 619, 805 | 79, 143 | exact, none late | 197 |
| 3 | the same, without moves off starved hosts under load | | | | none: we ended the run 8 s early by mistake, and lost its report | 232 |

Run 1 had no exclusion, 12 moves of input leaders and nine moves off starved hosts. Their switches had a P99 of 202 to 630, and were three of the ten seconds above 400 from second 30 on. The ten seconds after a move were over 10% better in four cases, and as much worse in two.
Run 2's active coordinator's log was too large to fetch, so its tail is not explained. Unlike run 1 it has the [hold for a series of stalls](../bugs/late-records/bug-stalled-neighbour-shard.md), but its floor was only 26 ms higher.
Run 3 suggests that the moves lower the typical second. One unchecked run on drifting hosts does not show it.

## The release's code

The questions: do the last changes of the watermark's holds make records late at full size, and what are the figures of the code that is released?

Three runs of `5e1d77ef` on the same 150 worker hosts each had all 660M acknowledged records, exact sampled recounts and no late record. [Performance](../../docs/performance.md#several-hosts) has their latencies.
We stopped the latency consumers of the first and third run 4 and 23 s before the load's end, by mistake. The recount's own consumers read on, and had a card P99 of at most 412 in each of those seconds.
Each run restarted the job 7 to 9 times from second 30 on, without an injected fault. The third run's worst seconds, 237 to 239, have P99s of 522 to 1,317, and coincide with a move of an input leader off a starved host, not with a restart; we did not trace them.

Two further runs had faults, once each. The log had all acknowledged records (1,320M and 880M), the sampled rows were exact, and no record was late. The figures are the card rows' worst P99 of a second, in s.

| fault | `510f43a3`, 15 worker hosts | `5e1d77ef`, 150 worker hosts |
|---|---|---|
| a log host is silent for 50 s | under 0.7 | 1.9 |
| 15 s later, another zone's log disk gets 10 MiB/s for 12 s | 11.9 | 12.2 |
| three workers are silent for 20 s | not run | 1.4 |
| a zone is cut off for 45 s | 7.3, with a restore of 5.3 s; 3.9 when 30 s after a slow disk | 7.0 |
| all nodes are killed, and started 14 s later: first row; caught up, from the kill | 31; 60 | 26; **111** |

The 111 s ended 6 s after the load did, so continued load would have taken longer. The job restarted twice during that drain: once for a worker "far slower than its peers", and once because one worker received no frames from another.
Rows stopped for 9 and 12 s around those restarts, and status named holds for refused batches and reconnecting producers for over a minute after the kill. We did not trace either.

## What stands in the way

1. **Hosts that lose their cores.** A P99 allows one bad second in 100. A host turned bad every 30 to 40 s even on the calmest hosts, evidence takes 1 to 6 s, and a move of tasks 3 to 11 s more. Only a second copy of the job avoids that wait, and the job file has one.
2. **The producers' hosts.** The input floor alone had a P99 of 117 to 505 ms. It was over 250 in five of the nine runs before the release's, which had 94 or 95.
3. **For the drain, the log hosts' network:** leaders sent up to 330 MB/s, where a test of that network gave 166 to 434.
4. **On one host, the disk,** which [sustains](disk-tail.md) no more than the log writes.

Not tried: overlapping the restart for a slow worker without delaying it, which gave one run's worst seconds; and fewer bytes for each event.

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

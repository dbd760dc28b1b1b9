# What several hosts showed

## Problem

One host cannot lose unsynced writes, break one link, or hold five minutes of ids at 2M events/s on three replicas. These runs used
VMs on shared servers, linked by user-space tunnels. [release-0.2.0-hosts.md](release-0.2.0-hosts.md) has the figures. Unless a
count is given, each comparison below is one run against one run, on hosts whose speed varied.

No run found a wrong row or a lost record. The first series of runs found three faults in the engine and four in the verifier. The
[second series](#the-second-series) followed the changes that these led to.

## A rebuild starved the live traffic

Thirty seconds after one of four 2-core log hosts was destroyed, the other three each copied three shards. The job stalled for 5.1 s,
latency reached 10.7 s, and records became late, because producers were delayed beyond `producer_timeout` while no shard was unavailable.
Each backlog kept its full window of 16 MiB in the network and the disk queue.

| option | result |
|---|---|
| 16 MiB per shard | stall 5.1 s, worst second's P99 10.7 s; rebuilt in 12 s |
| 1 MiB per shard until the `JOIN` entry (chosen) | stall 0.8 and 1.5 s, worst P99 1.1 and 2.2 s; rebuilt in 20 s in the first run. The shards were about 15% smaller in that run |
| a fixed rate limit | reasoned only: too slow for large disks or too fast for small hosts, and a limit below the live rate never finishes |

The entries after the `JOIN` entry use the full window, so a replica catches up even if one chunk per round trip is below the live rate.

## A broken link between two hosts

With two workers on each of two hosts that could not reach each other, the coordinator excluded one worker per two failed attempts, and
each attempt lasted the 2 s of a connection timeout. The job resumed only after the link did. With ten workers per host, the first
exclusion would end before the last began. The coordinator's tests had one worker per host, and so could not show it.

| option | stall |
|---|---|
| blame single workers | 15.1 s, with the link broken for 10 s |
| exclude a host once two of its workers have broken connections in one attempt | 12.9 s. A wrong guess: the timeouts do not expire within the 30 ms in which reports are collected |
| the same over consecutive attempts (chosen) | 8.3 s, with the link broken for 15 s |

What remains is 3 s until a blocked epoch is blamed, and two connection timeouts.

With ten workers per host the chosen rule took 7.3 s. It is now the fallback: see [failure-detection.md](../decisions/failure-detection.md#hosts-and-links).

## A restart at the end of a long restore

After a cold restart of 150 workers, the attempt was ended for a blocked epoch after 16.2 s, and the next one committed within 3 s. The
timeout for a first epoch, 15 s, was suspended while a member restored but still counted from the attempt's start, so it expired as the last
member finished. That explanation comes from the code and the timing; a test reproduces it. The timeout now starts when the restore ends.
The change was not measured on several hosts.

## The verifier

| symptom | cause | change |
|---|---|---|
| 311,824 `DROPPED_RECORD` after a power loss 13 s before the load's end | no last record had reached the log promptly, so the recount took the stalled job's output as complete. The missing rows equalled the last attempt's row count, and the latency consumer received them | every unexpired last record counts |
| a recount at a quarter of the rate | 8 cores check about 500,000 events/s | `--share`. Recounting afterwards was rejected: the disks hold about four minutes |
| shares at half the rate on 3 of 8 cores | first guess: short steps wait for the slowest fetch. Steps of 2 s instead of 500 ms kept up in one run and not in the next. Second guess, wrong: the log's response budget. The cause was 41 new connections per second: a fetch timed out after 1 s while its reader waited for another phase | 10 s more timeout for those readers |
| a latency consumer received nothing from one log node for minutes | inferred, not traced: once behind, it asked for 8 MiB, read one socket buffer per poll, timed out after 1 s, and began again | responses of 1 MiB |

The last one cost the pooled percentiles of the run with one worker per host.

## Latency

| guess | result |
|---|---|
| BBR's pacing delays small messages | not shown. With CUBIC the 5 s samples of P99 were 270 to 1,050 ms, against 330 to 1,530 ms, but part of that run had half the load. Later runs kept CUBIC |
| the log hosts are short of CPU | yes. With 18 hosts of 4 cores, tasks waited for a core half of the time, and the median sample was about 400 ms. With 20 of 8 cores it was about 330 ms |
| fsync is slow | no. Under load a 16 KiB write and sync took 1 ms, and 4 to 15 ms at P99 |
| garbage collection | minor. The log nodes' longest recent safepoints were 4 to 13 ms, and 27 ms on the host with the most steal |
| steal | yes. Hosts lost up to 2 of 8 cores, and their round trips rose from 2 ms to 8 ms. While 150 more VMs started, three worker hosts lost 3 to 4 cores and latency stayed above 1 s |

One log host lost half of its cores for a whole run. Its leaders were moved away, and each return after an exclusion cost up to 5 s of
latency. A new active coordinator forgets exclusions, so it returned more often after the coordinator faults. [slow-nodes.md](../decisions/slow-nodes.md) has the later fix.

A row crosses the network about 13 times in sequence, and most of those steps wait for the slowest of 15 to 150 paths. More epochs in
flight would not help, since they add messages (reasoned only). Fewer sequential steps would.

## A mistake in the method

A replaced coordinator got a newer build than the rest of its cluster. Its `EpochPrepared` had one more field under the same message
version, so once it led, it closed every worker's connection, for 98 s until it was stopped. The output stayed exact. The test was repeated
with one build. A change to a message needs a new version.

## The second series

Between the series came cells of relays, binary messages, shorter epochs, recycled segments, grouped flushes, standbys that only store entries, the exclusion of slow
nodes and one restart per failed host. Their gains cannot be separated here, and the hosts differed.

| 150 workers, 2M events/s | first series (`506e282`, 20 log hosts) | second (`a5c92e0`, 18 log hosts) |
|---|---|---|
| P50; P99; P99 of the median second, in ms | 267; 2,863; 361 | 210; 648; 302 |
| P50 of the two shuffles, in ms | 19, 21 | 8, 9 |
| worker cores; log cores | 21; 35 | 14; 23 |
| state with standby copies | 44 GiB | 34 GiB |
| late | 0.0023% | 0.00002% |
| stall in s: worker killed | 0.36 to 0.99 | 0.43 to 0.87 |
| worker paused | 1.33 to 2.28 | 1.64 to 2.02 |
| host killed | 1.88 to 4.80 | 1.22 to 1.59 |
| host partitioned | 1.93 to 5.08 | 2.07 to 2.58 |
| coordinator killed | 0.81 to 1.36 | 0.59 to 1.13 |
| log leader killed; paused | 0.61 to 0.93; 1.32 to 1.76 | 0.66 to 1.14; 1.18 to 3.53 |
| growing back; drain | 0.36 to 1.25; 0.79 to 1.33 | 0.41 to 0.55; 0.83 to 1.58 |
| broken link | 7.3 | 3.1 |
| cold restart | 24 | 19 to 20 |
| drain time after a pause of 15 s | 13 to 15 | 14 to 17 |

Without standby copies, the first series (`d42f94d`, 1,505M events, exact) had a P50 of 244 ms and a median second's P99 of 336 ms. A program that only sent the grid's
messages took 120 ms at P50 and 504 ms at P99 on 15 hosts of 8 cores. That was slower than the engine, so it showed the network's noise rather than a floor.

### Trials for latency

No trial was recounted.

| trial | result |
|---|---|
| `0fb585b`, 12 log hosts, 2 load hosts, 2 latency consumers, fixed epochs of 25 ms, 200 s, with coordinator restarts and probes on the latency host | P50 236 ms, a typical second's P99 about 320 ms. Steps at P50: watermark 89, fetch 9, shuffles 10 and 8, append 35 to 39, consensus 5. One load host used 6.2 of 8 cores |
| the same with automatic epochs of 41 to 58 ms, by a rule that has since changed | a typical second's P99 about 300 ms |
| `4be8b6d`, 18 log hosts, 4 load hosts, 4 latency consumers, 150 s | P50 173 ms, P99 272 ms, P99.9 372 ms; a typical second's P99 about 230 ms |

In the first trial, UDP round trips took 3 ms at P50, 9 ms at P90 and 17 to 25 ms at P99, TCP had no timeouts, and a sync took under 1 ms.

**Guess: grouped flushes cost latency where a sync is cheap.** Not shown. The last trial switched the maximum flush interval every 15 s. After the first 45 s, the medians of each period's seconds were:

| maximum | P50 in ms | P99 in ms |
|---|---|---|
| 8 ms (kept) | 173, 179, 176, 171 | 220, 253, 220, 225 |
| none | 174, 179, 168, 164 | 233, 247, 233, 208 |

Replacing the five hosts with the most steal did not help the next run (P99 648 ms), since steal moves and one replacement was as bad. Seven more were replaced before the last run, which had
little steal, a P50 of 159 ms and a P99 of 245 ms. It is the better of two, and the changes between their commits were not aimed at latency. Its build also had a draft of the rule below, which acts only after an exclusion; there was none.

### A resumed log node led too early

Two of a shard's three replicas were excluded for slowness, and the third was paused for 6 s. It was appointed 11 ms after it resumed, as the only acceptable leader, and the job stalled for 3.5 s more, presumably while
it copied what it had missed. An excluded leader now stays until its successor has been up for 5 s. A drained leader does not wait. A test reproduces the appointment; the change was not measured on several hosts.

### Findings that led to changes

The changes were tested in simulation, and not measured on several hosts. [slow-nodes.md](../decisions/slow-nodes.md#false-exclusions) has the first, and
[failure-detection.md](../decisions/failure-detection.md#paused-workers-or-an-isolated-leader) the others.

| finding | evidence |
|---|---|
| healthy log nodes are excluded while a backlog drains | after the pauses of all workers and the last cold restart, three nodes at a time were excluded, most of them with little steal, and by the second time for 320 s. A leader's write delay includes its followers' delay, and one of these nodes had just resumed from a pause. The exclusions during steady load hit hosts that were losing over 2 cores. The four 2-core log nodes of the small cluster were excluded six times in 590 s |
| pausing all workers moves the coordinator's leadership twice | it receives from fewer than half of the nodes, and so does its successor. This happened in two of three pauses, and ended long before the workers resumed |
| a coordinator's failure delays the detection of a simultaneous one | with a worker host and a log host partitioned too, detection took 4.5 s of the 5.5 s stall: the new leader waited for their registration |

### Open findings

| finding | evidence |
|---|---|
| the first commit is the largest phase of most restarts | 190 to 330 ms after a worker's kill, 560 to 790 ms after a host's failure, 360 to 720 ms after a drain |
| a backlog drains at about twice the input rate | 30M events took 14 to 17 s, where the goal is 10 s. The limit was not traced |
| one recount ran at 80% of the rate | its host had no steal and used under half of its cores. Eight equal hosts kept up |

### Late records at the start

Small clusters had shown 0.5 to 0.7% late records whose exception rows retention had deleted. A consumer that followed the exceptions topic settled it for one run: all 956,406 had watermarks in the
load's first 10 s, and none followed from seven partitions and power losses. That run's generator had started 9 s after its `--start-time`, so its first records were older than `producer_timeout`.
A generator needs about 15 s on two cores before its start time.

## The third series

Commit `5d37a41`, one run on each cluster, with no host replaced beforehand. The large cluster's P99 was 301 ms, between the earlier two; 94 of 372 seconds were above 250 ms. Three of its four generators lagged by up to a second
at some time, and the fourth by at most 60 ms, so the next run should pre-touch the generators' heaps and record their lag per second. Workers' warm-up did not remove the slow start there: their processor count was set to 1, which turns it off.
Pausing all workers moved no coordinator leadership and excluded no log node. The backlog still drained in 16 s, and its limit is still not traced. Two of three worker kills stalled for over 1 s, although the coordinator counted 0.7, 0.6 and 0.4 s
to the first commit; the rest was not traced.

The small cluster's two runs on `a5c92e0` (59M and 52M events, exact) had 0.10% and 1.84% late records. With a generator that started on time, this one had 0.0011%.

## The fourth series

Commit `9dcc498`. Pre-touched heaps cut the generators' lag to 7 ms at P99, and all ten recounts were exact, but latency was the worst since the first series.

| attempt | result |
|---|---|
| ranking 52 hosts by their steal under a synthetic load, and giving the best to the log and the workers | failed. Four minutes later, five of the 18 best hosts lost 1.3 to 2.2 cores |
| draining those five log nodes | samples of P99 stayed between 330 and 1,000 ms; other hosts began to lose about a core |
| pausing the ten recounts, which each read the whole input, for 20 s | 340 to 470 ms |

The previous engine was as slow on the same hosts; see [log-group-commit.md](../decisions/log-group-commit.md#job-shards). Excluding slow hosts sooner was only reasoned about: detection takes seconds, each move is itself a peak,
and 1% of a run is under 4 s. [backlog.md](../decisions/backlog.md) traces the two open findings on the first commit and the drain rate.

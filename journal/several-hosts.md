# What several hosts showed

## Problem

One host cannot lose unsynced writes, break one link, or hold five minutes of ids at 2M events/s on three replicas. These runs used
VMs on shared servers, linked by user-space tunnels. [docs/performance-hosts.md](../docs/performance-hosts.md) has the figures. Unless a
count is given, each comparison below is one run against one run, on hosts whose speed varied.

No run found a wrong row or a lost record. They found three faults in the engine and four in the verifier.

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

With ten workers per host the chosen rule took 7.3 s. It is now the fallback: see [failure-detection.md](failure-detection.md#hosts-and-links).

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
latency. A new active coordinator forgets exclusions, so it returned more often after the coordinator faults. [slow-nodes.md](slow-nodes.md) has the later fix.

A row crosses the network about 13 times in sequence, and most of those steps wait for the slowest of 15 to 150 paths. More epochs in
flight would not help, since they add messages (reasoned only). Fewer sequential steps would.

## A mistake in the method

A replaced coordinator got a newer build than the rest of its cluster. Its `EpochPrepared` had one more field under the same message
version, so once it led, it closed every worker's connection, for 98 s until it was stopped. The output stayed exact. The test was repeated
with one build. A change to a message needs a new version.

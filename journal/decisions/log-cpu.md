# The log loop's CPU

## Problem

A node's loop is one thread, and handles about 230,000 batches a second at 2M events/s on 150 workers. Its profile is flat. The changes below were not measured one by one; the shares are from
profiles before each.

| cost | share of the loop | change |
|---|---|---|
| an entry for each produced batch: buffer, checksum, waiter and cache copy, on three replicas | about a third, with C1 | one entry for each request and shard |
| the producer table allocated and relinked for each batch | 9% with C1 | a ring of longs for each partition; producers are relinked once per request |
| a read went through collectors and two binary searches | 4% with C1 | a read in the open segment is direct, and searches from the end |
| the tail cache's tree of chunks | 6% | an array |
| encoding an index field by field, in one task | 2.5% with C1 | a bulk copy |
| the leader's responsiveness, three clock reads for each partition of a fetch | 2% with C1 | once per tick and commit |

Together, with flushes every 4 ms, at 1.8M events/s on 8 workers: 1.4 cores in three loops for 0.1.0, and 1.1 and 1.2 after. With C1 only, 48 workers and 400K events/s the loops stayed at 2.1 cores, but the epoch fell
from 35 to 24 ms, and the append's P50 from 48 to 21 ms; other modules changed between these two runs. What remains is mostly copies, checksums and wake-ups.

## Young collections

Pauses at 1.8M events/s were 15 to 30 ms, about one a second, mostly system time. The index arrays of a segment grew by doubling and lived for two segments, so each was copied twice, into memory that had never been touched.
A new segment now reuses the arrays of the one that was released last. The collector's threads fell from 0.18 to 0.02 cores, and the last 20 pauses had a median of 5 ms, with a maximum of 19 (one run each).

## Waiting for a core

With 150 workers at 600K events/s on 24 cores, the log took 3.3 to 3.6 cores, and its threads waited for a core longer than they ran. Raising the workers' niceness from 10 to 19 within one run cut a log thread's wait
per wake-up from 100-210 µs to 60-80 µs, and the workers waited that much longer: the latency did not improve. `SCHED_IDLE` made it worse. The host lacked CPU, not priorities.

## Not built

- Socket I/O on the loop would save six of ten hand-offs, but adds the I/O threads' 0.4 cores to the loop's 0.4 at this rate.
- Fetch sessions: nearly every partition has rows in every epoch.
- `io.netty.buffer.checkAccessible=false`: the checks are up to 12% of the samples, probably the cache misses that the next access would take, and they catch a use after release.

## Wake-ups, syncs and stalls

On 18 hosts at 2M events/s, a log node's profile had 16% in file writes, 13% in syncs, and 15% in polling and in waking other threads.

| change | measurement | outcome |
|---|---|---|
| 1 I/O thread instead of 4, without TLS | on those hosts, one run each: 22.5 cores instead of 25.8 | built |
| no I/O thread | 20.0 cores there. On one busy host at 300,000 events/s, 2.1 against 2.0 | not built: a node's highest rate would fall |
| changelogs flush every 32 ms instead of 8; 1 MiB flushes at once | with 1 I/O thread instead of 2, on one busy host at 800,000 events/s: 3.85 µs per event instead of 3.93, in one run each, which is noise | built; no row waits for a changelog |
| `posix_fadvise(DONTNEED)` behind every write, so that page cache pages are reused | the disk threads took 0.8 cores with and without it | not built |
| prefault the heap | young collections took 3 to 8 ms, but 18 to 45 ms in most of those that promoted 1 MiB or more. Not measured afterwards | built; it needs `-Xms` near `-Xmx` |
| a rewritten segment is synced every 2 MiB | not measured | built |
| seal segments early, so that a short retention rewrites none | **wrong guess:** a segment already spans an eighth of the retention | reverted |

A probe recorded the stack of every loop task over 4 ms. On a host with a load average above 60, most of these were in calls that wake another thread, or in no particular place, so they show
preemption. Among the last 60 of one node, none was in index encoding, a file's creation or its deletion.

With 39 idle jobs and 237 shards, three log nodes took 0.65 cores with C1. A third was ticks, and a third was sockets. Scanning every job's pins for every shard, and counting absent gaps,
were 14% of the samples and are gone; the total was not measured again.

## A second thread for bulk connections, built and removed

Without an I/O thread, 2M events/s on 150 workers saturated three log nodes: each loop ran for 0.69 of the time and waited for a core for 0.23. Reserving CPUs for the log changed nothing.
We replayed one leader's traffic at that rate, with two followers and real sockets, but no disk. The loops took 0.8 to 0.95 µs per event, against 1.05 in the cluster.

| part of the loops | share |
|---|---|
| large socket writes: replication and fetch responses | 19% |
| socket reads | 11% |
| polls and small writes | 15% |
| produce requests | 15% |
| copying batches into fetch responses | 12% |
| followers' checksums and indexes | 5% |
| workers' appends | 4% |

The kernel's copies, about 940 bytes per event, are the floor. No method of the rest exceeds 3%. So the choice was where the copies run. The replay's rows are from simultaneous pairs of runs:

| option | loops | all threads | cluster, one run each |
|---|---|---|---|
| `checkAccessible=false` | about -3% | about -3% | |
| an I/O thread for all sockets | -35% | +22% | 150 workers at 2M events/s: P50 217 and P99 362 ms instead of 251 and 440, for 1.86 µs instead of 1.71. On 8 workers, no clear gain |
| a thread for connections with 8 MiB/s in frames of 64 KiB, commit 01919af0 | -25% | +10% | the same load: P50 360 and P99 1,181 ms, for 1.87 µs. It ran on another guest, without a control, and the loops waited for a core for 0.38 of the time |
| the same with 4 MiB/s and 32 KiB | -29% | +12% | |

A thread for all sockets adds two hand-offs to each message of a lightly loaded node too, which cost 12% on 18 hosts. A connection's purpose is unknown when it is accepted, so that commit moved it once its traffic showed that.
Its only run in a cluster showed no gain, so it was removed.

With [fetches in advance](input-commit.md), the I/O threads were tried again at that load, on an idle host. They do not help, so the loop keeps its sockets:

| I/O threads | P50; P99, ms | log, µs per event | the loop runs; waits for a core |
|---|---|---|---|
| none | 233; 382 | 1.64 | 0.69; 0.24 |
| 1, with 1.4 cores of steal | 374; 706 | 1.79 | 0.43; 0.36 |
| 3; two runs | 233; 347 and 262; 544 | 2.05, 2.03 | 0.51; 0.38 and 0.49; 0.41 |

**Untested guess** for the wait: the benchmark gives its clients' autogroups a niceness of -15, which is 28 times the weight of a log node, and a loopback write tends to wake its reader on the writer's CPU.
With TLS, the I/O threads take about as much CPU time as the loop at 100,000 events/s. Fewer of them were not tried.

Not built: fetch responses as views of the cache, because a slow consumer would then pin a whole chunk for each batch. Compilation is a long tail of about 1,600 methods with few deoptimizations, which takes 0.2 cores in seconds 20 to 36 of a load.

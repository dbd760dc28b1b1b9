# A log replica tells "absent" from "lost"

## Problem

Release 0.2.0 guessed: a missing segment was retention, a damaged entry was a torn write, and an empty disk was a vote. Each guess lost acknowledged records in a reproduction.
One flipped bit in each replica's open segment, each in another entry, lost 400 of 1,000. A replica also had to copy all retained data before it could vote.

## Decisions

**Gaps.** Each segment begins with a snapshot, so the tail is enough to vote. A gap must cover only committed entries, or a leader could be elected with a hole that nobody can fill.
An index file proves that for everything before it. The `tail` file proves it after a skip, and when the last indexed segment is itself missing. In the index a gap is one placeholder
with the bounds of the next segment's snapshot, so retention and the binary search of readers needed no special case.

Filling oldest first would need no new message, because segments describe their own ends. It was rejected without being built: it copies what retention is about to delete, and cannot
get past a segment that all replicas have lost.

**Union of the tails.** Two designs were considered.

| design | verdict |
|---|---|
| the leader merges all replicas' files during the election | not built. It would overwrite a replica's intact suffix before knowing which branch wins, or need a second, read-only pass |
| each replica repairs its own holes before it promises | chosen. It writes only between two of its own intact entries, and the election is unchanged |

A replica must find the next intact entry, which means a scan. Recycled files continue with up to 64 MiB of stale entries, so the scan leaves a file after one 256 KiB chunk with only such entries.

**Failed fsync.** Linux marks the pages clean and keeps them readable, so remembering the failure in the process does not survive a restart. Reading with `O_DIRECT` would work, but not on every
file system. Only one write is in flight, and none follows a failed one, so each load writes the last 8 MiB again. Repairs write elsewhere, and create a `repair` file first.

**Consent for a lost sealed segment** moves the log start, because offsets have no gaps. That also drops the older, intact segments.

## What the damage simulation found

Two of the first 1,000 seeds failed:

- The last entry of a term was damaged on one replica, and the only other copy lacked the next term. Nothing proved that the two pieces belonged to one log, so the shard waited. Accepting
  any run of the right length could join a deposed leader's entries to the log. Instead, a term's first entry now names the previous term.
- A new leader repeated its election for ever, because it copied from a sealed segment that was damaged at the source. A source now offers only its tail after a failed read.

A later seed lost acknowledged records silently: a replica whose disk had just failed reported no committed position, so the last one was never recorded. It now keeps reporting it.

## Producers

After a topic is created again, Kafka accepts an unknown producer at any sequence. That can store a new producer's second batch before its first. The first attempt here refused every unknown
producer's batch once, and accepted the retry of the lowest sequence. It failed 18 of 60 seeds of `LogFaultSimulationTest`, whose producer may repeat a batch while an older one is lost. The rule
now applies only if an older topic has been deleted.

Idle producers are evicted by the time in which the shard accepted batches, not by the clock: after a long outage the clock would evict exactly those that are about to retry. With a producer
start every 5 s on 8 partitions, the snapshot after 6,250 starts is below 200 kB instead of 6.75 MB. Starts within 10 minutes of each other still add about 1 kB each.

## Stalls

All figures are from a host with other load.

- A roll removed a path from the set of durable directories by visiting all of them: 21 ms with 50,000 segments. With a sorted set, the median rename took 1.4 ms with 50,414 directories
  and 1.9 ms with none (one run). Loading those segments took 2.8 s.
- An index is encoded in steps of 128 KiB, with the event loop polling in between.
- Netty allocated its 4 MiB chunks through the JDK, which zeroes them. With `--add-opens=java.base/java.nio` and `io.netty.tryReflectionSetAccessible`, pages are touched when they are written.
  Writing 16 KiB at a time into a growing 100 MiB cache, the 99.8th percentile of a write was 2.5, 2.7 and 6.2 ms without, and 0.4, 2.2 and 2.3 ms with them. The median rose from
  about 1 to 8 microseconds, since the page faults are only spread out. The effect on a loaded node's latency was not measured.

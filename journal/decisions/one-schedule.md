# One flush for each barrier

## Problem

The log took about three cores at any rate. A flush of one shard costs about 1 ms of CPU on its three replicas together (three syncs, four frames and about ten wake-ups), whatever its size. Shards flushed every 8 ms
on timers of their own, so a row also waited for two flushes that were not aligned with its barrier.

## Decision

The log has no period of its own: the workers' requests are the schedule. [The manual](../../docs/log.md#flush-schedule) has the rules.

| change | reason |
|---|---|
| input flushes at the sources' read time | no job reads a batch before it |
| a job's shard flushes when every recent writer has appended | each member appends once for each barrier, so no timer is needed to complete a round |
| `throttle_time_ms` for busy Java producers | with `linger.ms=5` they sent four requests for each flush, each with a small batch for every partition. The read clock waits for the throttled request, so no slack in the watermark is needed |
| no I/O thread without TLS | it cost more in wake-ups than it took from the event loop |
| one connection to a follower for each kind of shard | keep-alives and file descriptors no longer grow with the topics |
| the scrubber's rate no longer grows with the appends | it read every byte once more. A pass now takes at most a week, so a segment with a shorter retention may never be scrubbed; every read still verifies its checksums |

The changes were not measured one by one. Together, in two pairs of simultaneous runs at 100,000 events/s on six busy cores each, the log took 16.7 and 17.0 µs per event instead of 19.3 and 19.4.
Without a fault, P99 was 198 ms instead of 296. All four runs were exact. A fifth run, at 150,000 events/s on a saturated host with a killed log leader, had 1,628 late records whose cause was not found; the former code was not run there.

## Not finished

Ticking and reporting idle shards only once a second was built, and left out: with it, a replica kept 3 MB where `TopicRetentionTest` allows 400 KB.

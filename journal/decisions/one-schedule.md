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
| no I/O thread without TLS | it cost more in wake-ups than it took from the event loop |
| one connection to a follower for each kind of shard | keep-alives and file descriptors no longer grow with the topics |
| the scrubber's rate no longer grows with the appends | it read every byte once more. A pass now takes at most a week, so a segment with a shorter retention may never be scrubbed; every read still verifies its checksums |

The changes were not measured one by one. Together with the throttle below, in two pairs of simultaneous runs at 100,000 events/s on six busy cores each, the log took 16.7 and 17.0 µs per event instead of 19.3 and 19.4.
Without a fault, P99 was 198 ms instead of 296. All four runs were exact. A fifth run, at 150,000 events/s on a saturated host with a killed log leader, had 1,628 late records whose cause was not found; the former code was not run there.

## The throttle, built and removed

With `linger.ms=5`, a Java producer sends four requests for each flush. Commit ce0e5e36 gave it a `throttle_time_ms` up to the next flush, and held the read clock for its next request. These are single runs at 1M events/s on 8 workers, with the former workers:

| barriers | log, µs per event | producers | P99, ms | I/O wait, cores |
|---|---|---|---|---|
| 10 ms | 2.66 | 3.03 | 109 | 0.5 |
| 20 ms | 2.07 | 2.86 | 526 | 3.6 |
| 20 ms and the throttle | 1.94 to 2.01 | 2.19 to 2.47 | 390 to 547 | 1.1 to 3.0 |

So it saved the log about 5%, and the producers a fifth. But reviews found four ways in which a throttled record waits without a hold: a burst above `batch.size`, a first record for another topic, a request that crosses
the response, and a client that is 50 ms slow. The simulation's producers ignore throttles, and one run had unexplained late records. No gain is worth a late record, so it was removed.

Whether the 20 ms runs' P99 comes from the disk or from the simultaneous flushes is not known.

## Not finished

Ticking and reporting idle shards only once a second was built, and left out: with it, a replica kept 3 MB where `TopicRetentionTest` allows 400 KB.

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

The 20 ms runs' P99 was [the disk's limit](log-disk.md#the-sustained-rate), which release 0.5.0 meets too.

## The slowest writer

A round was complete when the appends since the last flush equalled the number of writers. With 50 writers whose appends are spread over more than 8 ms, the timer flushed first and reset that count.
The remaining writers could then never complete a round, so the slowest member, for which every row waits, paid another 8 ms. A trace of 150 workers showed 22 ms for the append, without a disk.

Counting the writers since one of them repeats would stay out of phase once a member is a whole barrier behind. So the log compares row positions: an append waits only for the writers that have not reached its own.

## New segments

All replicas start a segment at the same position, so no majority hides that. A group that crossed the boundary took one sync for the old file, and three for the new file and its two directories.
At 1M events/s, about 1.8 input and output segments start per second, which is 4% of the barriers. The leader now starts the segment right after a flush, in the idle time before the next barrier.
In `InputScheduleTest`, whose disk charges one sync for a new file, the longest wait of a fetch fell from 6 to 5 ms, with 4 for an ordinary group. It was not measured on a real disk.

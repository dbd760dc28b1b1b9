# State beyond memory

## Problem

Every event was in memory: with standbys, 52 bytes per id and 26 to 48 per window entry. A restart replayed the whole window. Velocity rules span 30 days, and
ids are kept for 7. The target is 500M cards, 10 billion entries and 2.4 billion ids on 12 machines of 32 GiB, exact to the millisecond.
[The manual](../../docs/long-state.md) describes the result.

## Options

Only the chosen ones were built. The numbers of the others are computed.

| question | option | verdict |
|---|---|---|
| where | RocksDB on the workers | needs disks, escapes the simulation, and a move copies the whole state |
| | new topics, whose objects an epoch commit names | every path that replaces a changelog (bootstraps, rebuilds, successors, rollbacks, two copies) would have to learn of them |
| | **two more partitions of the changelog topic, as a cache** | no change in the coordinators but a longer pin. The log's conditional append decides between writers |
| boundaries of runs | a function of the input | they would be fixed for all memory sizes, and attempts would still sum window entries differently |
| | **whatever the first writer chose** | a second copy of the job may build a run in vain |
| old ids | only very late records read the changelog | misses a copy with a new event time |
| | a filter that names a time range of the changelog | no second copy of the ids, but at 4,000 events/s a range of 256 ids is 256 batches, spread over 2 MB of a segment |
| | one index over all runs | one cache miss instead of one per run, but it is merged at each run and each restore |
| | **a filter and hashed blocks for each run** | a filter is loaded with a copy, and expires by being dropped. No sort is needed |
| confirmation | when a record arrives | hides the read behind the wait for the watermark, but a run may be adopted before the release, and records arrive during a restore |
| | **at the start of a pass** | one round trip to the log in a pass with a hit, and no state between passes |
| source of a run | the hot set | couples the format to the hash table |
| | **the changelog, read back** | one more sequential read. A restore without runs builds them in the same way |
| snapshots | deltas of changed keys, with compaction | a second changelog, and a dirty bit on the hot path |
| | **a full snapshot after 3 to 5 times its size of changelog** | the changelog is the delta. The cost is in proportion to change, and the restore to keys |
| consistency | copy on write | a branch in every update |
| | **the key group pauses** | window state may lag anyway. Key groups have different thresholds, so they take turns |
| undo of a minimum or maximum | an undo log | more code on the hot path |
| | **drop the state, and load its snapshot** | a restart of such a stage is never warm |

## Measurements

`benchmarks/long-state`, one run of each. The first had one log node, and shared **three cores** with the load, on a host with a load average of 40. The second had three log nodes on one disk, and
twelve cores of a host without steal, at `ebd6f2d8`.

| 5M cards, 1 GiB workers, 100,000 events/s | 101M events, three busy cores | 101M events, twelve cores | target |
|---|---|---|---|
| backfill; worker CPU per event | 107 s; 2.6 µs | 84 s; 2.84 µs | 2 µs |
| the live job reads the history again | 110 s; 2.6 µs | 84 s; 2.5 µs | 2 µs |
| state of all workers, with standby copies | 997 MiB | 1,083 MiB | |
| P99 of count rows: median second, worst second | 227 ms, 713 ms | 114 ms, 154 ms | 250 ms |
| from the kill of all workers to a commit of every key group's rows | 24.1 s | 4.0 s, of which 1.8 s to start the processes | 10 s |
| recount in DuckDB | 7,625,866 rows, exact | 4,463,169 rows, exact, with 4,463 restamped copies of 5-day-old ids | |

On the three cores, 21M events for 1M cards on workers of 256 MiB took 4.6 and 2.8 µs, had P99s of 147 and 293 ms, and restarted in 11.2 s.

`job validate` gives 756 MiB as the least memory of the larger run, to which the newest ids and entries add up to 270 MiB. The changelog shard had 65 bytes per event, and the estimate without batch headers is 80.
A backfill writes large batches, so the estimate's 127 bytes per batch are computed from the format and not measured.

### The bootstrap

One worker with a third of that history, under `perf`, took 2.8 µs for each event: 2.07 on the data loop, 0.46 in the compilers, and 0.22 for collections and the first touch of the heap. The compilers' 15 s do not grow with the history.
The host was too busy to compare times, so these are shares of the worker's samples, from one run before and one after:

| part | before | after | change |
|---|---|---|---|
| loading each id, and probing the filters | 9.5% | 9.4% | a short loop probes 64 ids at a time. **No gain**: the first loop already overlapped its misses. Prefetching the ids instead gained nothing either |
| distributing a run's ids, and filling its filter | 4.8% | about 4.4% | the filter's lines are loaded in batches. **No gain** |
| encoding snapshots | 2.7% | about 1.3% | they are four times as far apart while no row is written |
| adding entries | 10.4% | 8.3% | a step takes a whole block. One of 64 ms had a single entry |

"Remove the batching of the filters of cold ids" undid the first two. With the others, the data loop took 2.0 µs and the worker 2.74. No other method has over 5%. What stands in the way is cache misses: an event has about 16 in filters (computed), 2 in the table of ids, 3 in the totals, and 3 in the pending records. Only the first can shrink much, by merging
the filters of several runs, which needs their ids again. Before the pending records of a stage had one store, a bucket for each step of sparse event time was a third of the time, and an event took 8 to 13 µs.

A tenth of the events with the same keys has not been run.

### A mass expiry

A burst of 3M events in one second left the 30-day window of one data loop, from the log, beside 5,000 live events/s. The rows' P99 rose from 87 to 144 ms in that second, and was 92 ms in the next (one run, three busy cores).
So other keys do wait. A key group's rows are in window order, and it cannot know that a key has no expiring entry without reading them. But an expiry takes a small part of an event's CPU time, so a burst that
the job once kept up with does not make it fall behind.

## The full target, computed

500M cards, 4,000 events/s, and 12 machines of 8 cores, 32 GiB and 1 TB. The sizes are from `job validate`, for 48 key groups.

| resource | need | available |
|---|---|---|
| memory | 59 GiB of totals and 7 GiB of filters; twice that with standby copies | 384 GiB |
| CPU at the peak | 100,000 events/s ran on three cores, and so would a lookup for each, at 75 µs, on 7.5 more | 96 cores |
| bootstrap | 10 billion events, twice, at 2.5 + 0.6 µs: 22 minutes of 48 cores | |
| **disk** | 2.0 TB per replica for 34 days, so **6.0 TB**. With 128 key groups, 3.1 and **9.2 TB** | 12 TB, less the input and the rows |
| rebuild of one log node | 0.5 to 0.8 TB at 64 MiB/s: 2 to 3.2 hours, and only onto disks below 79% | the other disks then have 55%, or 84% with 128 key groups |
| restart of all workers | loading 5M keys took 2.2 s of three loops, so 500M take 14 s of 48. And up to 50 GB of changelog in 300M batches, at 1.5 µs of a log node's time for each: 40 s | 10 s is missed |

**The first limit is the log's disk, through the size of a changelog batch.** With 128 key groups the state fits, but a lost log node cannot be rebuilt. A batch then has two entries of 18 bytes and 127 bytes of headers, even though
[batches are joined](operator-batches.md#changelog-batches). The headers also make snapshots due earlier, and restores slow. And ids are kept as long as the window, since all changelogs share their shards.
Rewriting old window entries into large chunks, as ids are, and giving ids their own shards would leave about 0.5 TB per replica.

The second limit was corrections, and [remains](correction-cost.md) for aggregates that are no sums: a run reads the key group's whole window, 80M entries or more here. A run now covers all lagging rounds, so the lag is bounded, but it would be hours.

## Wrong guesses

- I expected to need pins for the objects. An object is appended after the batches that it describes, and a shard loses only its head.
- A run that a worker still holds may already be deleted, since the worker learns of a commit one epoch late, and a backfill's commit moves by hours. So a pass probes only the
  runs that are retained at its own start.
- I took all totals for sums of the entries. A distinct count held the number of a pair's *entries*, and attempts sum a step's events into different entries. So a value that one attempt had added
  could expire wrongly from another's changelog. 500 simulation seeds passed with that. It now counts events, and `ColdWindowPropertiesTest` expires from a differently summed changelog.
- A snapshot lists keys in hash order. Loading those into a growing table with linear probing clusters them, so the table is sized first.
- A 384 KiB limit looked like a fair test of spilling. The fixed buffers alone exceed it.
- `gangway verify` cannot recount the benchmark: it keeps a list for each millisecond with an event, and did not finish 20M sparse events in 100 s with 8 GiB. DuckDB does the recount.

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

`benchmarks/long-state --log-nodes 1`, one run of each. All nodes, the load generator and the latency consumer shared **three cores** of a host with a load average of 40 on 32 cores.
So the times are upper bounds, and no figure has been repeated on a quiet host.

| | 21M events, 1M cards, 256 MiB workers, 30,000/s | 101M events, 5M cards, 1 GiB workers, 100,000/s | target |
|---|---|---|---|
| backfill; worker CPU per event | 41 s; 4.6 µs | 107 s; 2.6 µs | 2 µs |
| the live job reads the history again | 25 s; 2.8 µs | 110 s; 2.6 µs | |
| state of all workers, with standby copies | 329 MiB | 997 MiB | |
| P99 of count rows: median second, worst second | 147 ms, 293 ms | 227 ms, 713 ms | 250 ms |
| from the kill of all workers to a commit of every key group's rows | 11.2 s | 24.1 s | 10 s |
| recount in DuckDB | 1,344,076 rows, exact | 7,625,866 rows, exact, with 7,623 restamped copies of 5-day-old ids | |

Of the 24 s, the processes took about 4 s to start, preparing 2.3 s, the ids 3.3 s and the first commit 6.2 s, and the windows 8.7 s more. Three new JVMs then compete with the load for three cores.

In the bootstrap, probing the filters is 13% of a worker's CPU time, and building runs about 9%. Before the pending records of a stage had one store, a bucket for each step of sparse event time
was a third of it, and an event took 8 to 13 µs.

`job validate` gives 756 MiB as the least memory of the larger run, to which the newest ids and entries add up to 270 MiB. The changelog shard had 65 bytes per event, and the estimate without batch headers is 80.
A backfill writes large batches, so the estimate's 140 bytes per batch are computed from the format and not measured.

## The full target, computed

500M cards, 4,000 events/s, 128 key groups, and 12 machines of 8 cores, 32 GiB and 1 TB.

| resource | need | available |
|---|---|---|
| memory | 67 GiB of totals and 7 GiB of filters | 384 GiB |
| CPU at the peak | 100,000 events/s ran on three cores | 96 cores |
| bootstrap | 10 billion events, twice, at 2.6 µs: 9 minutes of all cores | |
| **disk** | 4.6 TB per replica for 34 days, so **14 TB** | 12 TB, less the input and the rows |
| rebuild of one log node | 1 TB at 64 MiB/s: over 4 hours, and only onto disks below 79% | |
| restart of all workers | 10 GB of snapshots, and up to 50 GB of changelog in 500M batches. At 1.5 µs of a log node's time for each, a minute | |

**The first limit is the log's disk, through the size of a changelog batch.** At this rate a batch has one or two entries, so its headers cost about 100 bytes for an entry of 18. They also make snapshots due
earlier, and restores slow. And ids are kept as long as the window, since all changelogs share their shards. Rewriting old window entries into large chunks, as ids are, and giving ids their own
shards would leave about 0.5 TB per replica.

Since [batches are joined](operator-batches.md#changelog-batches), their headers take about 40% less at this rate (computed).

The second limit was corrections, and [remains](correction-cost.md) for aggregates that are no sums: a run reads the key group's whole window, 80M entries here. A run now covers all lagging rounds, so the lag is bounded, but it would be hours.

## Wrong guesses

- I expected to need pins for the objects. An object is appended after the batches that it describes, and a shard loses only its head.
- A run that a worker still holds may already be deleted, since the worker learns of a commit one epoch late, and a backfill's commit moves by hours. So a pass probes only the
  runs that are retained at its own start.
- I took all totals for sums of the entries. A distinct count held the number of a pair's *entries*, and attempts sum a step's events into different entries. So a value that one attempt had added
  could expire wrongly from another's changelog. 500 simulation seeds passed with that. It now counts events, and `ColdWindowPropertiesTest` expires from a differently summed changelog.
- A snapshot lists keys in hash order. Loading those into a growing table with linear probing clusters them, so the table is sized first.
- A 384 KiB limit looked like a fair test of spilling. The fixed buffers alone exceed it.
- `gangway verify` cannot recount the benchmark: it keeps a list for each millisecond with an event, and did not finish 20M sparse events in 100 s with 8 GiB. DuckDB does the recount.

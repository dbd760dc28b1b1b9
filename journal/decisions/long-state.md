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

## Wrong guesses

- I expected to need pins for the objects. An object is appended after the batches that it describes, and a shard loses only its head.
- A run that a worker still holds may already be deleted, since the worker learns of a commit one epoch late, and a backfill's commit moves by hours. So a pass probes only the
  runs that are retained at its own start.
- I took all totals for sums of the entries. A distinct count held the number of a pair's *entries*, and attempts sum a step's events into different entries. So a value that one attempt had added
  could expire wrongly from another's changelog. 500 simulation seeds passed with that. It now counts events, and `ColdWindowPropertiesTest` expires from a differently summed changelog.
- A snapshot lists keys in hash order. Loading those into a growing table with linear probing clusters them, so the table is sized first.
- A 384 KiB limit looked like a fair test of spilling. The fixed buffers alone exceed it.
- `gangway verify` cannot recount the benchmark: it keeps a list for each millisecond with an event, and did not finish 20M sparse events in 100 s with 8 GiB. DuckDB does the recount.

# G38: a job with 32 stages and 4,096 key groups blocked the whole log

**Found by** a model tester. At 500 events/s the log nodes' loops blocked for 12 to 17 s at a time, and an unrelated producer waited for up to 125 s.

**Cause.** A partition's first batch grew six arrays by one element. Three more costs were quadratic: the offset of a run in an index file was a sum over all earlier partitions, each topic's partitions
were found by a scan of all topics' keys every 200 ms, and the monitor scanned a producer's partitions from the first one for each batch.

**Fix.** The arrays grow by half, and only their used length is stored. `RunSizes` keeps an offset for every 64 partitions, `PartitionTable` has each topic's ordinals, and the monitor's scan resumes where it ended.
The close of a connection visits only that connection's producers.

| partitions of a shard | first batch in 0.6.0: index, monitor | now |
|---|---|---|
| 4,400 | 18 to 22 µs, 1.3 to 1.5 µs | 0.4 to 0.6 µs, 0.1 to 0.2 µs |
| 44,000 | 157 to 210 µs, 15 µs | 0.5 to 1.0 µs, 0.1 µs |
| 440,000 | not run | 1.1 to 1.4 µs, 0.1 µs |

**Test.** `ShardGrowthTest` bounds the bytes that a first batch allocates.

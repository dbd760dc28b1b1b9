# One budget for a log node's indexes and producer state

**Problem.** Batch indexes, segment summaries and producer state had limits for each shard, or none. All replicas of a shard hold the same structures, so they ran out of heap together, and again at their next start (G35 to G37).
A node also had to start on directories with which 0.6.0 had filled its whole heap.

**Choice.** Pack the structures, so that such a directory fits, and count them in pools of the node. A replica first frees what it can, then asks its leader to seal, and last asks it to refuse.
[The manual](../../docs/log.md#memory-of-indexes-and-producers) has the rules. No stored byte changes. The only new message is a follower's `LowMemory`, from cluster version 8 on.

| option | outcome |
|---|---|
| seal at the budget divided by the replica count | not built. With 3,000 replicas and 51 MB, a busy job would seal at 17 kB although the others are idle. It does nothing for a directory of 0.6.0, or for a follower with less heap |
| a limit that is a multiple of the pool's free bytes | chosen. It needs one sum and no ranking, gives one busy shard most of the pool, and stops the largest shards first |
| spill the open segment's runs to a file | not built. It needs no leader, but a wide shard's run would lie in hundreds of pieces |
| read old summaries from their index files on demand | not built. Every search of the segments, retention and erasure would become asynchronous, and each segment would still keep about 500 bytes |
| keep only the changed partitions in a summary | not built. It gains nothing when all partitions change. Blocks of 64 partitions, packed and shared, serve both cases |
| a pool for each of the three producer structures | dropped. 4,096 connections to 30 small topics would have been refused, which 0.6.0 should survive (computed) |

**Gains**, with 512 MiB of heap, on directories with which 0.6.0 had halted:

| directory | live heap after a start |
|---|---|
| 7.9 million batches in open segments, after their sealing | 57 MB |
| 13,937 segments of 1,365 partitions | 39 MB |
| 2.66 million (producer, partition) pairs | 154 MB |

**Costs.** A single thread appended and read batches of one producer, alternately with 0.6.0, three times each, on a shared machine. In nanoseconds for each batch:

| | 0.6.0 | now |
|---|---|---|
| state and index, 16 partitions | 114 to 126 | 127 to 143 |
| state and index, 160 partitions | 114 to 140 | 132 to 136 |
| producer monitor | 22 to 31 | 32 to 37 |
| lookup of the newest batch | 21 to 46 | 49 to 60 |

Moving the decoding of packed rows into a method of its own did not change the last line measurably.

- A shard is refused at a quarter of the heap for the summaries of sealed segments, and at 22% for producers. The producers' limit is 6% below the point at which 0.6.0 halted.
- The replica with the least memory decides, so one small node can refuse a shard that the other two could serve.
- A refused changelog may need the job's progress to shrink. Only a larger heap or the job's deletion then ends the wait.
- The sizes are computed from counts and constants for compressed references. Above 32 GiB of heap they are too low.

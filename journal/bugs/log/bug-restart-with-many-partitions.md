# A restart with many written partitions overloads the coordinator

**Status.** Fixed from cluster version 8 on, and not rerun at full size. 0.6.0 has it too.

**Found by** a model tester. With 696,320 written partitions on four cores, a coordinator with 384 MiB ended with `OutOfMemoryError` after a restart of the cluster, once on 0.6.0 and twice on a later build.
In two further runs, `cluster start` had not returned after 180 s, and log nodes kept losing their sessions. One start on a directory of 0.6.0 took under a minute.

**Cause.** While a replica recovers, each heartbeat of its node has an `InputEnd` with two offsets for each partition, in case an operator accepts a loss. After a restart, all replicas recover.
The coordinator's loop was decoding messages in 8 of 8 stack samples, and its heap had 1.4 million map entries.

**Fix.** A heartbeat has at most 500 offsets, and the other ends omit theirs. An approval that needs them requests one complete heartbeat, and fails as `UNAVAILABLE`, which the client retries.
The coordinator keeps the offsets while their end stays the same. Sending each end once without a request was rejected: the coordinator would still hold all offsets of three replicas after each restart.

**Tests.** `IndexMemoryTest.heartbeatOfARecoveringNodeDoesNotRepeatEveryPartition` and `ShardLossTest.approvalFetchesTheEndOffsetsOfAShardWithManyPartitions`.

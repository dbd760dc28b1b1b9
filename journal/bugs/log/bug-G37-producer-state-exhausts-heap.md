# G37: 1,000 producers of 30 wide topics halted the log nodes

**Found by** a model tester. Each producer sent one record to each shard, and the log nodes ran out of 512 MiB of heap.

**Cause.** `ProducerMonitor` allocated 13 bytes for every partition at a producer's first batch. Its limit, like those of `ProducerTable` and `MissingSequences`, was one for each shard.
Above 10,000 producers it also evicted active ones.

**Fix.** The monitor has slots only for the partitions of a producer's last 5 s (`PartitionRuns`), and evicts no active producer. All three count in one pool of the node. When it is scarce, the largest tables evict
timed-out producers and drop their offsets, and when it is full, new producers and pairs are refused retriably. See [the design](../../decisions/log-index-budget.md).

**Test.** `PartitionRunsTest` compares the slots with plain arrays. `IndexMemoryTest.newProducersAreRefusedUntilTheOthersHaveTimedOut`, `newConnectionsAreRefusedWhileTheActiveOnesFillTheMonitor`, and cases in `ProducerTableTest` and `MissingSequencesTest`.

On real processes with 512 MiB, idempotent producers of ten topics with 4,096 partitions halted all three nodes of 0.6.0 at 2.62 million pairs. Those directories then started in the same heap.
With the fix, new pairs were refused at 2.47 million. Known producers continued, every retry was recognized, and an unrelated topic accepted records.

**What failed.** The first fix checked the summaries' pool only before a request. A model tester's script wrote to all partitions of 170 new topics, where one request takes a shard far beyond its share, and
an overdrawn pool refuses unrelated shards too. A partition's first batch is now admitted by itself, and only while the pool is not scarce (`IndexMemoryTest.firstBatchesOfManyPartitionsLeaveMemoryForTheWrittenOnes`).

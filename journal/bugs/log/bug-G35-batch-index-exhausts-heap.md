# G35: small batches in 40 topics halted the log nodes

**Found by** a model tester. With 512 MiB of heap, two or three log nodes ended with `OutOfMemoryError` after 7.9 million batches of one record, and again at their next start.

**Cause.** Each shard kept 32 bytes for each batch of two segments, in arrays that doubled. Only a segment's size or age sealed it, and nothing summed the shards.

**Fix.** The runs are packed, and count in a pool of the node. When it is scarce, the largest replicas drop their previous segment's runs and have their leaders seal the open one. Index files are read and written
within a budget too. See [the design](../../decisions/log-index-budget.md).

**Test.** `IndexMemoryTest.sealsSegmentsOfSmallBatchesBeforeTheirIndexFillsTheHeap`, also with only a follower short of memory, and `LogFaultSimulationTest.keepsEveryAcknowledgedBatchWithLittleHeap`.
The directories that 0.6.0 had filled in the reproduction started in the same heap, with 57 MB of live objects.

**What failed.** The first threshold for sealing lay within 1% of that for refusing once 120 shards were equally large. It now leaves a quarter of the pool.

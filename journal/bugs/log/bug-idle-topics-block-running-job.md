# Idle topics with many partitions block a running job

**Status.** Fixed. It was a regression of the fix for [G36](bug-G36-pinned-segments-exhaust-heap.md), and was never released.

**Found by** a model tester. With heaps of 512 MiB, 170 topics of 4,096 partitions got one record in each partition. The topic of a running job was then refused for good. 0.6.0 served all of it.

**Cause.** The state of partitions counted in the summaries' pool, a quarter of the heap. No refusal or retention frees that state, and most of the heap was unused.

**Fix.** Partitions have a pool of their own, which may use what the others leave of a total of 65%. Its scarcity refuses only first batches, and a follower reports it to its leader too.

**Tests.** `IndexMemoryTest.storedPartitionsAboveAQuarterOfTheHeapAcceptBatches` and `followerWithLessHeapStopsNewPartitionsBeforeItStopsTheWrittenOnes`.

**What failed.** The first attempt only refused first batches while the summaries' pool was scarce. That refused partitions that 0.6.0 accepted, and did nothing for a stored directory or a follower with less heap.

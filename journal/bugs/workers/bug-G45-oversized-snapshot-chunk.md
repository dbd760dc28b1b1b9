# G45: the snapshot of a `min` of rising values exceeded a frame

**Found by** a model tester. A chunk of 99 MB was sent again without end, and stalled other jobs on its connection.

**Cause.** A chunk ended only after a segment of up to 25,000 keys, each with its whole queue.

**Fix.** A chunk ends after any item, and a queue is split into items of 256 elements. See [the design](../../decisions/bounded-snapshots.md).

**Test.** `SnapshotChunkSizeTest.minimumOfRisingValuesIsSplitIntoChunks` and `queuesOfOneKeyAreSplitIntoChunks`.

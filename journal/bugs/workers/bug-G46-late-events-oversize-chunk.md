# G46: the late events of one slide exceeded a frame

**Found by** a model tester. 340,000 late events of one hour made a chunk of 70 MB, and the job hung.

**Cause.** A chunk ended only after all late sums of a slide.

**Fix.** A chunk ends after any sum. See [the design](../../decisions/bounded-snapshots.md).

**Test.** `SnapshotChunkSizeTest.lateEventsOfOneSlideAreSplitIntoChunks`.

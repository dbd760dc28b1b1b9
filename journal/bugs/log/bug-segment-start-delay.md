# segment-start-delay: an append at the start of a segment waits for a third sync (open)

**Found by** a model that checked the tests which were changed after a failure. `SlowDiskTest` had required two syncs. Its bound was raised to three, and the case was then deleted with the [change that it tested](../../decisions/disk-tail.md#a-new-segment).

**How it shows.** With simulated syncs of 44 ms and recycled segments, the slowest append takes 133 ms. The original bound is 98. With segments of 1 MiB and the same retention of 2 s it took 179 ms, which was not traced.

**Cause.** A write ends at a segment boundary, since the loader relies on the previous segment being synced.

**Test.** `SlowDiskTest.recycledSegmentDelaysNoAppend` is the expected failure, with the original bound. It passes without a new segment.

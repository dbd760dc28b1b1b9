# G56: five sizes with a long slide failed at three times the least memory

**Found by** a model tester. With `slide: 1h`, the least memory was 23.6 MiB, and the job failed at 80.

**Cause.** Each size read back the whole slide that it would expire next, since the horizon moves by whole slides.

**Fix.** A size reads ahead only by its share. When the window end is due, the rest of the slide expires in parts as it is read. See [the design](../../decisions/bounded-snapshots.md).

**Test.** `ReadAheadTest.longSlideOfEachSizeExpiresInParts`, `StateEstimateTest` and `WindowMemoryLimitTest.fiveSizesWithALongSlideFitIntoFourTimesTheLeastMemory`.

# G47: a restore from snapshots crashed its worker at every start

**Found by** a model tester. A job that ran in 29 of 112 MiB ended in `OutOfMemoryError` at each restart.

**Cause.** A cold window had no budget until its first commit, and read 128 KiB ahead for each size of each key group.

**Fix.** The budget starts at 0, and the tier gets the real one as soon as it has loaded.

**Test.** `WindowMemoryLimitTest.stageWithEightSizesIsRestoredFromSnapshots`.

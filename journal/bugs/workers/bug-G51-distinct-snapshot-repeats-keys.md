# G51: the snapshot of a `count_distinct` failed its job

**Found by** a model tester. 512,000 pairs with keys of 200 bytes ended in `OutOfMemoryError` or `FAILED` at a limit of 140 MiB.

**Cause.** A snapshot repeats the key in each pair, and all of it stayed in memory until a commit.

**Fix.** A snapshot that exceeds its buffer waits for the commit, and then alternates between encoding and appending. The format is unchanged. See [the design](../../decisions/bounded-snapshots.md).

**Test.** `SnapshotChunkSizeTest.distinctCountWithLongKeysIsWrittenWithinTheBuffer` and `WindowMemoryLimitTest.snapshotOfADistinctCountWithLongKeysFits`. Since G59, the second and the reproduction write no snapshot; both also passed before that change.

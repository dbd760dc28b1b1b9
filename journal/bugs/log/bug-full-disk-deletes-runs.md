# A full disk deleted the runs and snapshots of a spilled job

**Found by** `LongStateTest`, before any release had it. The job failed with "the log has deleted changelog batches".

**Cause.** The fix of G40 trims each partition of a changelog by its own timestamps while space is short. A chunk's timestamp is its address, which is below every pin.

**Fix.** Chunks and manifests are trimmed only as far as the batches of their key group.

**Test.** `LongStateTest.rowsAreExactThroughAFullDiskAndTheLossOfWorkers`.

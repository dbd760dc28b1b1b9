# K34: a finished backfill could not continue as a live job after a restore

Found by the simulation; see [feature-check](../../measurements/feature-check.md). The log nodes' copy of the jobs omitted the checkpoints of ended jobs, which hold a backfill's end offsets.

**Fix.** `JobBackup` keeps them for a finished backfill. The simulation no longer spares continued backfills the loss of data.

**Test.** `MetadataRollbackTest.backfillThatFinishedAfterTheBackupContinuesAsALiveJob`. **Cost.** One checkpoint per partition of each finished backfill in every assignment to a log node.

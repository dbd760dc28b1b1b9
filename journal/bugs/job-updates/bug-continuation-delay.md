# continuation-delay: a continued backfill waits for its coarsest stage (open)

**Found** by models that tested [continuations](bug-G8-continued-backfill-loses-rows.md).

**How it shows.** No stage of a continued backfill writes a row until its coarsest stage's rows have ended. A reader of its count rows lacks the events of that wait.

**Cause.** A job has one watermark, and the backfill has closed its windows up to that end. The events of the wait are late, and get corrections, which a reader does not read. `job status` shows both jobs as [`DELAYED`](bug-reader-on-time-during-continuation.md).

**Test.** `JobUpgradeTest.fineStageOfAContinuationDoesNotWaitForACoarseOne` is the expected failure.

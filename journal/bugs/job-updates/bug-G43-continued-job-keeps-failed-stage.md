# G43: a failed added stage of a continued backfill could not be replaced

**Found by** a model tester (`replay/continued-job-keeps-failed-stage`): the job computed the failed definition again, and its replacement got no row.

**Cause.** A rebuild deletes bootstraps, which may have written rows. So every stage of a job with the flag `rebuilt` counted as having rows. That flag is never cleared, and a continuation sets it too.

**Fix.** A rebuild records in `Stage.formerRows` which bootstraps may have had rows. Before cluster version 8 the flag still decides, and the finalization marks the stages that are bootstrapping then.

**Rejected.** Comparing the stage's start with the rebuild's needs no stored field. But both are equal in a continued backfill whose rows end ahead, and a bootstrap can have rows beyond its parent's watermark.

**Tests.** `BlockedUpdateTest.failedAddedStageOfAContinuedBackfillIsReplaced`. `PendingRowsTest.resizeAfterARebuildSwitchesAtOneWatermark` has a bootstrap with rows.

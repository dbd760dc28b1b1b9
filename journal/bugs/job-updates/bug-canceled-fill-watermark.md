# A cancellation raised committed_watermark above a fill's missing rows

A model tester found it on real processes: it rose by 15 s, with 1,716 rows of a stage that was added again missing below it.

**Cause.** [An earlier fix](bug-watermark-above-added-rows.md) limits the reported watermark by the fill's progress. An ended job has no fill, so it reported the stored one.

**Fix.** The end of a job stores the limited watermark (`Change.RetractWatermark`). Its coverage names the stage, and no longer says that it is being computed.

**Test.** `PendingRowsTest.jobThatIsCanceledDuringAFillHasItsRowsUpToTheCommittedWatermark`.

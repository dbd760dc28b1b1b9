# committed_watermark was above the missing rows of a stage that was added again

A model tester suspected it from the code, and the simulation showed it.

**Cause.** The published watermark never decreases, and passes the stage's rows while the stage is absent.

**Fix.** The status limits it to the rows that the fill has written, as each commit does (`Job.limitToFilledRows`).

**Cost.** `committed_watermark` goes back when a stage is added again, and when a fill starts again.

**Test.** `PendingRowsTest.stageThatIsAddedAgainHasItsRowsUpToTheCommittedWatermark`.

# A rebuild of lost state left a gap in a stage that was added again

`RandomReadersTest` found it with seed 72: 210 rows were missing, and the coverage was empty. A model tester also showed it on real processes.

**Cause.** A rebuild starts at the job's `committed_watermark`, but a stage that is added again owes the rows since its removal. The rebuild moved the start of a
stage in a fill to its own. And a stage that was added before the rebuilt job's first commit got no fill, as in a new job, so it saw only that job's read-back.

**Fix.** A stage in a fill keeps its start (`JobDefinition.restartAt`), and a rebuilt job fills every added stage.

**Test.** `PendingRowsTest.stageThatIsAddedAgainAroundARebuildHasNoGap`, one case for each cause.

# A change of sizes after a rebuild mixed two definitions

A variant of `RandomReadersTest` with a slow key group found it in 2 of 100 seeds. Rows of one `window_end` had both sizes.

**Cause.** A rebuild leaves a stage's partitions at different positions. An update before the job's next commit began no switch, as in a new job. And the rebuild
had deleted the fill that a later switch would have waited for.

**Fix.** A rebuilt job always switches (`JobSwitches.mayHaveRows`). A resized stage without a fill [gets one](bug-removal-during-read-back.md) that runs up to the switch.

**Test.** `PendingRowsTest.resizeAfterARebuildSwitchesAtOneWatermark`, one case for each cause.

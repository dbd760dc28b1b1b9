# A stage that was added to a chained job lacked the lost events

A tester accepted the loss of a writer's output, and added a stage to its reader. All 2,146 rows of that stage had too low counts.

**Cause.** `UniqueRowReplay` excluded jobs that read another job's output, since no job writes a lost row again. But a fill needs the lost events for its counts too.

**Fix.** The exclusion is removed.

**Test.** `ResentInputTest.addedStageOfAChainedJobCountsTheLostEvent`.

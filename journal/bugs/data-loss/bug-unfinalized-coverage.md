# unfinalized-coverage: a successor says that its rows may differ, with all input retained (open)

**Found by** `RandomRangesTest`: seeds 100690 and 100735, of the 831 from 100000 on. Both have repeated losses before the finalization.

**Cause,** from the line's text and not traced: before cluster version 8 the watermark has no reset points, so a job that began amid its input cannot show that another reading agrees. Whether any row differs is unknown, since the test stops at that line.

**Test.** `RandomRangesTest.stageAddedToASuccessorBeforeTheFinalizationIsExactWithRetainedInput` scripts one way to that line, since the seeds flipped with each change of timing. One loss suffices: the successor's
read-back reaches the beginning of the input, and a stage that is added later reads all input. `StageBootstraps.startStages` then cannot tell that the successor has read all of it too.

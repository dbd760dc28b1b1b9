# unfinalized-coverage: a successor says that its rows may differ, with all input retained (open)

**Found by** `RandomRangesTest`: seeds 100690 and 100735, of the 831 from 100000 on. Both have repeated losses before the finalization.

**Cause.** Before cluster version 8 the watermark has no reset points. A start that this release has checked and one that 0.6.0 has not are both stored as `ReadBack.CHECKED`.
So once an added stage has read all input, the job cannot show that its own reading agrees. Seed 700115 was traced to that. Its rows equal the recount, which the test compares before the line.

**Why it stays open.** It needs one stored bit, as [second-rebuild](../job-updates/bug-second-rebuild.md) does. Storing `ReadBack.ALL` at each such start would record it, but every successor and rebuild would then read
all retained input, also where its check passes, and would get the line if any is deleted.

**Test.** `RandomRangesTest.stageAddedToASuccessorBeforeTheFinalizationIsExactWithRetainedInput` scripts one way to that line, since the seeds flipped with each change of timing. One loss suffices: the successor's
read-back reaches the beginning of the input, and a stage that is added later reads all input. `StageBootstraps.startStages` then cannot tell that the successor has read all of it too.

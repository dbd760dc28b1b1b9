# A stage that was added before a future start_from counted copies

A model tester suspected it from the code. In the simulation, a count was 3 instead of 2.

**Cause.** The stage's window was longer than the job's read-back, so its fill read earlier input than the job. The job took the stage over as soon as the fill had
caught up, without the fill's ids, and counted the next copy of such an id again.

**Fix.** Between the beginning of the fill's read-back and the job's start, the fill keeps the stage (`Fills.canTakeOver`). Before the start, a fill is also not
abandoned for deleted input, since the job's own ids are incomplete then.

**Test.** `CompleteRowsTest.longerStageThatIsAddedBeforeAFutureStartCountsNoCopy`. Its first version passed without the fix: a job also reads the last batch
before its read-back, and that had the event.

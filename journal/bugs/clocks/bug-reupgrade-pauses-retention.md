# An upgrade after the way back paused retention

**Found by** a model tester: records were 106 s old with a retention of 60 s. Never released.

**Cause.** `clock-steps` ends with the accounted time and its maximum, as empty steps. 0.6.0 exchanges those, and stores all nodes' values. Their spread then looked like a clock that had gone back,
so the node ignored its running peers, and announced the whole time on 0.6.0 as a step.

**Fix.** The maximum is the last empty step, not the greatest. 0.6.0 stores them newest first, so its file yields no spread.

**Test.** `RandomClockStepsTest.timeOnTheFormerReleaseCountsAfterAnotherUpgrade`.

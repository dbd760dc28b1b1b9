# One slow clock outvoted two correct ones

**Found by** a model tester who attacked the fixes of F3 and F4. After a restart with a dead fourth node in the topology, the log ran 2 days behind. It refused current
records, acknowledged 600 with old timestamps, and deleted them when the clock was corrected.

**Cause.** Two of four was no majority, so the earliest clock stood in. I had reasoned that it deletes nothing early, which is false for what is appended under it.

**Fix.** Once all required nodes have answered, most of those that answer suffice, [if a producer agrees](bug-F3-minority-clock-at-start.md#nodes-without-replicas-are-down). While the earliest clock stands in, a batch is admitted only if its timestamp agrees with it,
and a later correction is recorded as a step that retention does not count.

**Limit.** If that clock is corrected while all log nodes are down, the step looks like downtime. It then affects only batches of producers that had the same wrong clock, and of jobs.

**Tests.** `ClockStepTest.deadNodeWithoutDataDoesNotLetOneClockOutvoteTwo` and `correctionOfTheEarlierClockDeletesNothingThatWasAppendedUnderIt`.

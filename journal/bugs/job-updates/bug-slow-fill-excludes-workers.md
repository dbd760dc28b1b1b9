# A slow fill excluded each worker in turn, and hardly advanced

The reproduction of [F38](bug-F38-restarted-fill-gap.md) timed out on an overloaded host. With the cluster on one core, the job moved about every 7 s in four of four runs.

**Cause.** `StallDetector` took 3 s without progress of the fill for a blocking worker. The exclusion moved the job, which restarted the fill from its commit.

**Fix.** Such a stall of a fill excludes no worker. The job has the same members, and finds one that hangs. The fill restarts after 60 s without progress.

**Wrong guess.** That the list of fills had caused it. On two cores, the reproduction passed four of four runs without this fix.

**Test.** `BlockedMovesTest.stalledFillExcludesNoWorker`.

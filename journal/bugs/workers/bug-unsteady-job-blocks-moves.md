# One job blocked the drains and the growth of all others

A model tester suspected it from the code, and another showed it on real processes.

**Cause.** `MovePlanner` waited until every job was steady. A job that retries after a lack of memory, or whose switch waits for a fill, may not be so for hours.

**Fix.** Such a job stays where it is, and the others move. A job with a deferred switch also leaves a drained or excluded worker. A job that lacks memory does so at its next retry.

**Tests.** `BlockedMovesTest` and `PendingRowsTest.jobLeavesADrainedWorkerWhileItsSwitchIsDeferred`. The second caught an exception in the first version of the fix:
the target group has no tasks for a removed stage.

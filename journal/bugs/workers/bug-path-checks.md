# path-checks: a cut-off worker restarts a job that needs its slots (open)

**Found by** a model, while it fixed [G62 to G64](bug-G62-G64-cut-off-worker.md).

**How it shows.** A job whose `min_parallelism` needs the slots of a cut-off worker keeps restarting after that worker's exclusion. Before `cluster finalize-upgrade`, a drain also waits for such a worker, as in G64. A path that drops only large packets can cost three restarts.

**Cause.** A job that has no other slots is placed on the excluded worker again. The [checks of a path](../../decisions/broken-paths.md) need cluster version 8, and send only handshakes.

**Test.** Expected failures in `CutOffWorkerTest.jobDoesNotRestartOnceItsCutOffWorkerIsExcluded` and `drainDoesNotWaitForAWorkerThatReachesNoLogNode`. `HostFailureTest.linkThatPassesOnlyHandshakesExcludesOneOfItsHostsAtItsSecondStall` has the restarts for large packets.

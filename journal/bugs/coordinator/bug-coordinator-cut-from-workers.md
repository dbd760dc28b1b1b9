# Cutting the active coordinator off from the workers restarted the job three times

**Found by** a model tester, once. A simulation with three log nodes, four busy workers and an idle one repeats it.

**Cause.** The leader suspects its own network only if most nodes are silent. The log nodes and the idle worker, whose timeout is longer, made up half.

**Fix.** It also does when all workers with tasks are silent, on several hosts.

**Cost.** If they really have all failed silently, the restart comes up to 2 s later.

**Test.** `CutOffWorkerTest.activeCoordinatorThatReachesNoWorkerRestartsNoJob`.

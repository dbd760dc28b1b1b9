# Workers were excluded in turn for log nodes that none of them reached

**Found by** a model tester who attacked the fix for [a job's only worker](bug-single-worker-cut-from-log.md), with two of three log nodes cut off from all workers.

**Cause.** That fix presumed that the cluster's other workers reach the log, also after one had replaced the first and waited too.

**Fix.** The presumption holds only while no worker is excluded. After that the log nodes' leaders move, as before.

**Test.** `ShardSupervisionTest.logNodesThatNoWorkerReachesAreExcludedForAJobWithOneWorker`.

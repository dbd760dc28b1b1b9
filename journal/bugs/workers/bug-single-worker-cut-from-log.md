# A job whose only worker could not reach the log never moved

**Found by** a model tester: no result for the 75 s of the cut, while the three healthy log nodes were excluded in turn.

**Cause.** `StallDetector` blamed a worker only if at most half of the attempt's workers waited for the log. One of one is more.

**Fix.** It compares them with the workers of the cluster, [while none of those is excluded](bug-workers-excluded-for-cut-log-nodes.md).

**Cost.** A small job in a large cluster restarts on other workers if a log whose shards report no stall leaves it without an answer for 3 s.

**Test.** `ShardSupervisionTest.onlyWorkerOfAJobThatReachesNoLogNodeIsExcluded`.

# A restart's cause called a log node a worker

**Found by** a model tester: a cause blamed "worker log-0".

**Cause.** If a job stalls while its members report only short waits for a log node, `StallDetector` blames that node with the text for workers.

**Fix.** The text names the role. The restart and the exclusion are unchanged.

**Test.** `ShardSupervisionTest.restartCauseNamesTheRoleOfABlockingLogNode`.

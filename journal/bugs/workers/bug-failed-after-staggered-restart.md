# After a restart of the cluster, a job was placed on the first worker and stayed FAILED

A model tester suspected it from the code of [F83](bug-F83-failed-on-first-worker.md). Another showed it on real processes, with two of three workers started 25 s after the other nodes.

**Cause.** `LostWorkers` knew only the workers that the active coordinator had seen. To a new one, the first worker was the whole pool, so a lack of memory there was final.

**Fix.** For the jobs that it inherits, a new leader counts every registered worker that is not drained.

**Cost.** While such a worker is missing, a job whose state does not fit stays `RECOVERING` with that reason, and retries every 10 s.

**Test.** `LostWorkersTest.stateThatDoesNotFitOnTheFirstWorkerAfterARestartOfTheClusterIsRestored`.

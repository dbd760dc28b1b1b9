# After node remove, a job that outgrew its memory never became FAILED

A model tester found it on real processes. The job restored its state every 10 s, until the next coordinator failover.

**Cause.** [An earlier fix](bug-failed-after-worker-crash.md) retries while a job has fewer workers than it has had, and nothing lowered that maximum.

**Fix.** It is at most the number of workers that are not removed (`LostWorkers`). A drained worker still counts as missing, since it usually returns.

**Test.** `LostWorkersTest.stateThatDoesNotFitAfterTheRemovalOfAWorkerFailsTheJob`.

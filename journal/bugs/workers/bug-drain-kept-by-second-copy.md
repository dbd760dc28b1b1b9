# A drain never ended if a second copy had no slots left

A model tester found it on real processes, with five jobs that used all 32 slots.

**Cause.** A second copy gets slots only after the other jobs have their current parallelism. `WorkerPool` kept a drained worker for any copy that would otherwise wait.

**Fix.** It keeps a drained worker only for a job that would stop. It still keeps an excluded worker for a copy, since the suspicion may be wrong.

**Cost.** During such a drain the job runs with one copy.

**Test.** `CopySchedulingTest.eachWorkerCanBeDrainedIfTheJobsUseAllSlots`.

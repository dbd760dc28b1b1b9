# An exclusion stopped a job that needed the worker's memory

A model tester suspected it from the code, and the coordinator's simulation showed it. The job waited for the end of the exclusion, which takes 30 to 240 s.
One that was resumed during the exclusion became `FAILED`.

**Cause.** `WorkerPool` used an excluded worker only if a job lacked slots.

**Fix.** When a job runs out of memory, the excluded workers are usable again, each until its next fault or until the job stops (`Exclusions.recordMemoryShortage`).

**Rejected.** Ending the exclusion. A slow worker would be excluded again, and the job would run out of memory each time.

**Cost.** Other jobs may then get tasks on that worker too, as when slots are short.

**Test.** `LostWorkersTest.stateThatDoesNotFitWithoutAnExcludedWorkerIsRestoredWithIt`.

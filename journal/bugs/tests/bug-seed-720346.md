# Seed 720346 failed the simulation's check of liveness

**Found by** a run of seeds. On 51c7a072 a job stays `RECOVERING` for 6 minutes, because its state exceeds the memory limit of 64 KiB.

**Cause.** The simulated operator had a deadlock. A worker is drained, so the job retries every 10 s and does not fail (`LostWorkers`). A `resume` waits for the job, and `AdminSession` repeats it
without a timeout. The operator undrained nodes only when that session was idle, and added memory only for a failed job.

**Fix.** While a job recovers from the memory limit, a second session undrains the nodes. No check, limit or fault has changed.

**Rejected.** Adding memory for a `RECOVERING` job would hide one that retries forever with all of its workers. Failing the job during a drain would require a `resume` after a rolling restart.

**Test.** With only this change, the seed passes on 51c7a072: after the undrain the job fails, gets memory and resumes, and all 27,814 records pass the checks.
`LostWorkersTest.stateThatDoesNotFitDuringADrainFailsTheJobOnlyAfterTheUndrain` checks the coordinator's part, which has not changed.

# A log node's restart failed jobs that shared a worker

**Found by** the model that wrote `RandomSpillTest`, by reading. 15 jobs with almost no state failed a limit of 2 MiB during one hold.

**Cause.** Each job could hold a sixth of the limit in records that wait for the watermark, and a fault holds all jobs at once.

**Fix.** The jobs of a loop divide that budget, and those for the input in flight and for lagging key groups. A source adopts its part whenever a job arrives or leaves.

**Test.** `LogOutageMemoryLimitTest.holdOfManyJobsFits`.

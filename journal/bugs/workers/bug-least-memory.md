# least-memory: a job failed in twice its least memory

**Found by** seed 61 of `RandomSpillTest`.

**How it showed.** A job with 128 key groups and a day of ids at one event per second failed for memory, with twice the least memory that `job validate` printed.

**Cause.** `StateEstimate` had only the bytes that follow events and keys. A job also has input buffers on each data loop, and each key group has tables and pages of a smallest size.

**Fix.** The estimate adds 8 KiB for each key group of ids, 4 KiB for each of a window, and a row `input` with 140 KiB for each unit of `parallelism` and copy.
That row is the last, so the stages keep their indexes in the JSON output.

**Measured** in the simulation, for five jobs with 1, 32 and 512 key groups at 1 and 10 events/s, each with a restart of its worker. Of these 30 cases, 27 ran in the new least memory, and three in 1.5 times as much.
With the former estimate, a 1-hour count with 256 key groups failed in 192 KiB, and its least memory was 28 KiB.

**Open.** Appends, shuffle frames and corrections have a budget for each job, not [for each loop](../../decisions/loop-budget.md). No test shows a failure from that.

**Tests.** `DeduplicationMemoryLimitTest.jobRunsInTwiceItsLeastMemory` and `WindowMemoryLimitTest.smallWindowRunsInTwiceItsLeastMemory`.

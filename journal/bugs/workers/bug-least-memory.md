# least-memory: a job failed in twice its least memory

**Found by** seed 61 of `RandomSpillTest`.

**How it showed.** A job with 128 key groups and a day of ids at one event per second failed for memory, with twice the least memory that `job validate` printed.

**Cause.** `StateEstimate` had only the bytes that follow events and keys. A job also has input buffers on each data loop, and each key group has tables and pages of a smallest size.

**Fix.** The estimate adds 8 KiB for each key group of ids, 4 KiB for each of a window, and a row `input` with 140 KiB for each unit of `parallelism` and copy.
That row is the last, so the stages keep their indexes in the JSON output.

**Measured** in the simulation, for five jobs with 1, 32 and 512 key groups at 1 and 10 events/s, each with a restart of its worker. Of these 30 cases, 27 ran in the new least memory, and three in 1.5 times as much.
With the former estimate, a 1-hour count with 256 key groups failed in 192 KiB, and its least memory was 28 KiB.

**Open.** Appends, shuffle frames and corrections have a budget for each job, not [for each loop](../../decisions/loop-budget.md). No test shows a failure from that.

**Also open: jobs that share a loop of 256 KiB can fail,** although the cluster simulation requires that none does (`ClusterShape.SUFFICIENT_MEMORY_BYTES`).
The jobs of a loop divide the input budget, but `MemberBudget.MIN_FETCH_BYTES` is a lower bound for each. A bootstrap counts as a job there, and the least memory omits its input buffers.

| seed | on the loop | state | `PendingRecords` | what failed | sampled peak in 512 KiB |
|---|---|---|---|---|---|
| 9100037 | a job and its bootstrap, which drain a backlog of 40 s | 71 KB | 130 and 62 KB | the bootstrap | 295 KB |
| 9101106 | two jobs and a bootstrap, with 25 key groups | 167 KB | 76, 20 and 2 KB | the bootstrap | 302 KB |
| 9101547 | two jobs that drain a backlog | 135 KB | 81 and 55 KB | the second job | 376 KB |

With the limit overridden to 512 KiB, which also changes the run, each seed passed with exact rows. Seed 9100037 still failed in 300,000 bytes, and passed in 345,000. Seed 9101547 peaked at 373 KB in 1 MiB, and at 739 KB in 4 MiB.
So no failure is known in twice the least memory, which the manual asks for: 256 KiB are less than twice the input buffers of one job. The simulation's check is stricter than that promise, and was left unchanged.

**Tests.** `DeduplicationMemoryLimitTest.jobRunsInTwiceItsLeastMemory` and `WindowMemoryLimitTest.smallWindowRunsInTwiceItsLeastMemory`. `ClusterSimulationTest.bootstrapFitsOnASharedDataLoop` is an expected failure, with the first two seeds.

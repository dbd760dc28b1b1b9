# least-memory: a job fails in twice its least memory (open)

**Found by** seed 61 of `RandomSpillTest`.

**How it shows.** A job with 128 key groups and a day of ids at one event per second fails for memory, with twice the least memory that `job validate` prints.

**Cause.** `StateEstimate` omits about 140 KB for each job and 8 KB for each key group of ids. Appends, shuffle frames and corrections also have a budget for each job, not [for each loop](../../decisions/loop-budget.md).

**Test.** An expected failure in `DeduplicationMemoryLimitTest.jobRunsInTwiceItsLeastMemory`, which passes with 4 key groups. The budgets for each job have none.

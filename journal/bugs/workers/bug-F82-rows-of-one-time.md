# F82: one window end of a hot key with `include` ended every worker

**Found by** a model tester: 400,000 rows of one key and window end, on heaps of 256 MiB. The key group moved from worker to worker, and ended each.

**Cause.** An operator cannot pause within the rows of one time. They were collected, sorted and copied outside every memory account.

**Fix.** `PartitionWriter` checks rows beyond 8 MiB against the loop's free memory, and fails the job with a reason. Workers and other jobs continue, and
the job resumes on larger heaps.

**Not done.** Writing such rows in parts would keep the job running. A position within one time counts rows in the order of their bytes, so that a replay can
continue after any part; a part therefore needs all rows first. Standby copies count as used memory, because they cannot be dropped within an operator's call.

**Test.** `BatchLimitTest.rowsOfOneTimeThatExceedTheFreeMemoryFailTheJob`.

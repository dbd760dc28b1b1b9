# G55: two jobs on one worker failed instead of spilling

**Found by** a model tester. One of two jobs failed with eight times the least memory of both.

**Cause.** Each job compared only its own state with half of the limit, and kept an eighth of it. All key groups built their runs at once.

**Fix.** One budget for each loop, and a permit for each run. See [loop-budget](../../decisions/loop-budget.md).

**Test.** `DeduplicationMemoryLimitTest.jobsThatShareAWorkerSpill`, `RandomSpillTest`.

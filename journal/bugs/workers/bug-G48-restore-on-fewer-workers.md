# G48: unspilled ids could not be restored on fewer workers

**Found by** a model tester. One worker with eight times the least memory failed every 10 s.

**Cause.** Each of 128 key groups had two responses of 1 MiB in flight, and waited only for its own run. Key groups that had finished below the threshold never learnt that they had to spill.

**Fix.** Responses need a permit, which is withheld while the memory is exhausted and the job writes runs. A rising pressure is announced to all key groups. See [loop-budget](../../decisions/loop-budget.md).

**Test.** `DeduplicationMemoryLimitTest.unspilledIdsAreRestoredOnFewerWorkers`, `RandomSpillTest`.

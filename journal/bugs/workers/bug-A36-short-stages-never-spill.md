# A36: ids and windows under 5 minutes never spilled

**Found by** the project's own notes.

**Cause.** A stage got a cold tier only by its history, to keep the restores of short ones free of further reads.

**Fix.** From 70% of the limit on, every stage gets one, also during an attempt. The rest of A36 is open: the count rows of one key group and window end, and the state of one step, must fit into memory. A [backlog of over a thousand times the limit](../../../docs/architecture.md#backlogs) can exceed it too. See [loop-budget](../../decisions/loop-budget.md).

**Test.** `RandomSpillTest`, in the seeds with a short history. `WindowMemoryLimitTest.rowsOfOneWindowEndMayExceedTheMemory` is an expected failure. `MemoryLimitTest` now exceeds the limit with keys, which cannot spill.

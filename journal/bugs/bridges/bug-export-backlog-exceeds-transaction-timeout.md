# An export of a backlog over a slow link never committed

**Found by** a model tester: at 250 KB/s, Kafka had 0 of 10,000 rows of 4 KB after 200 s. 0.6.0 has it too.

**Cause.** Only each thread's poll bounded a transaction, so four threads put 32 MB into one. It outlasted the 60 s of `max.block.ms`, and the next session built it again.

**Fix.** The threads share a [limit in bytes that follows Kafka's rate](../../decisions/export-transaction-size.md).

**Tests.** `TransactionBudgetTest` and `BridgeLimitsTest.throttledExportCommitsABacklogInParts`.

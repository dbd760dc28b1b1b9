# The import reported a loss that only a deposed Kafka leader had

**Found by** a model tester: a restarted import exited with "has lost records", and the advised `--accept-data-loss` repeated 100 records.

**Cause.** `SourceReader` believed the broker that its consumer had reached. Storing leader epochs ([F8](bug-F8-import-after-truncation.md)) does not help: the consumer reports an epoch that
the deposed leader does not know as a truncation.

**Fix.** The consumer's error only starts a check. The leader that [the ISR confirms](bug-import-isolated-kafka-leader.md) is asked where the position's epoch ends. If it has the position,
the session is retried with a new consumer. Otherwise its offsets are the ones that are reported and skipped to.

**Test.** `DeposedLeaderTest.importRetriesIfOnlyItsConsumerReachesTheDeposedLeader` and `importReportsALossThatTheConfirmedLeaderHas`.

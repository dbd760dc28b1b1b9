# import-first-transaction-late: the coordinator of a topic's first transaction is not awaited (open)

**Found by** a model tester: 277 of 1,353 records were late after a pause of that broker. Corrections have them.

**Cause.** `DescribeProducers` shows a transactional producer only from its first record on.

**Tried.** Awaiting every broker for every topic. Results then stopped for good when an import without transactions was [cut off from an unrelated broker](bug-import-ignores-waiting-producers.md).

**Test.** `TransactionCoordinatorsTest.brokerWithoutAReplicaIsAwaitedOnlyWithATransactionalProducer` has the expected failure.

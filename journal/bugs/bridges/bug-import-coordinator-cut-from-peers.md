# import-coordinator-cut-from-peers: progress ran on while a transaction coordinator could not replicate (partly open)

**Found by** a model tester: 319 of 3,372 records were late.

**Cause.** An answer to a ping counted as proof that a broker can coordinate.

**Fix.** With a transactional producer and a broker outside the source's ISRs, each probe waits for the replication of `__transaction_state`, as it does for the source. That costs three more round trips.

**Still open.** The reproduction then had no late record in one run, and 347 and 312 in two others. In those the log showed no lag. Probably the producer waited for a leader's verification of its transaction, which appends nothing; that is not traced.

The tester also read that a broker could be ignored as "never answered" after one failed ping, if it had been listed for 20 s before the first transaction. That time now begins with the pings.

**Tests.** `TransactionCoordinatorsTest.coordinatorThatCannotReplicateItsLogIsAwaited` and `brokerWithoutAReplicaIsAwaitedOnlyWithATransactionalProducer`.

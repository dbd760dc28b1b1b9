# import-unrelated-broker-stalls: the stop of a broker without a replica delayed results by 12 s

**Found by** a model tester, as a regression from 0.6.0.

**Cause.** Any broker that left the metadata counted as a fault, since it might have been a transaction coordinator.

**Fix.** It counts only if the source may have a transactional producer.

**Test.** `TransactionCoordinatorsTest.removalOfABrokerIsAFaultOnlyWithATransactionalProducer`.

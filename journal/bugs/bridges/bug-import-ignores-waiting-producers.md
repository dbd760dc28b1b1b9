# An import's progress ran on while Kafka kept producers waiting

- **Found by** a model tester, twice: 1,281 of 1,590 records were late below `min.insync.replicas`, and 290 of 805 after the crash of a transaction coordinator without a replica of the source.
- **Cause:** a probe failed only if the source's leaders or in-sync replicas did not answer.
- **Fix:** it also requires the minimum ISR (`InSyncReplicas`), an answer of every broker, and after a fault a writable `__transaction_state` (`TransactionCoordinators`).
- **Without `DescribeConfigs`,** which 0.6.0 did not ask for: assuming a majority is wrong for a minimum of 3 in 3, and stalls a topic with 1 in 2. Assuming all replicas stalls through every restart of a broker.
  So an ISR size is sufficient once a partition with it has accepted a record. An older broker that accepts `acks=1` below the minimum defeats that for other producers with `acks=all`.
- **Costs:** two more round trips for each probe, and a request to each broker outside the ISRs. Any broker's crash delays results as that of a replica does. An idle topic without `DescribeConfigs` waits while a replica is out of sync.
  A broker without a route from the import delays its first progress by 20 s and the hold that follows. The 63 s for a silent broker apply only if `DescribeProducers` shows a transactional producer, or fails.
- **A regression of the first fix:** it required every broker's answer for any topic. A model tester cut the import off from a broker without a replica, and results stopped for good. The brokers are now pinged only while the topic may have a transactional producer,
  which is checked every second. So the first transaction of a topic is not covered. `listedBrokerIsIgnoredOnlyIfItHasNeverAnswered` now has such a producer.
- **Open, import-idle-isr:** the same tester measured the wait without `DescribeConfigs`: 73 s and growing, against 3 s in 0.6.0.
- **Not observable:** a producer's quota, and the transaction log without `Describe` on it.
- **Tests:** `WaitingProducersTest`, `TransactionCoordinatorsTest`.

**Open as import-unseen-waits.** An import cannot see that Kafka throttles producers. Without `Describe` on `__transaction_state` or `DescribeConfigs` on the source, it misses some other waits too. `TransactionCoordinatorsTest.coordinatorThatCannotReplicateItsLogIsAwaited` has an expected failure for the missing `Describe`, and `WaitingProducersTest` one for import-idle-isr.

# F7: above 50,000 pairs, an active producer's retry was appended twice

**Found by** reasoning (K14), and shown by a model tester with 300 producers on 600 partitions.

**Cause.** `ProducerTable` evicted the least recent producer above 50,000 (producer, partition) pairs, however recent it was, and then accepted any sequence from it.

**Fix.** No producer is evicted within 10 minutes of its last batch. Pairs beyond 50,000 keep only their range of sequences, in 15 stored bytes instead of 135, and a retry gets `DUPLICATE_SEQUENCE_NUMBER`.
At 500,000 pairs the table refuses new ones retriably. A full table evicts by the log's clock, because its own idle time advances only with accepted batches and would stand still.

Dropping the offsets of the least recent producer instead was rejected: with all producers active, each request would free and allocate a producer's windows.

**Cost.** Each segment starts with the table, now up to 14 MB instead of 6.7. A shard admits 100,000 new producers in 10 minutes. The log's format is version 5.

**Tests.** `ProducerTableTest.recognizesRetriesOf600ProducersIn200Partitions` and `fullTableRefusesNewProducersUntilAnotherCannotRetry`.

**Open as A8.** A shard with over 1,024 (producer, partition) pairs forgets a producer that has been idle for 10 minutes, and any shard does so after 7 days. A retry of its first batch in a partition is then appended again, and that of a later batch is not recognized either.
Default clients give up a batch after 2 or 5 minutes, so this needs a longer delivery timeout. `deduplicate` drops the copy. `ProducerTableTest.retryOfAnIdleProducerIsADuplicate` is the expected failure.

# F92: after a topic's recreation, retries of stored batches were refused until they failed

**Found by** two model testers.

**Cause.** A retry older than the last five batches counted as a duplicate only if the producer had started at sequence 0. One that continues in a recreated topic, or after its eviction, starts elsewhere.

**Fix.** `SequenceWindow` counts the consecutive sequences that it has accepted. A batch inside that range is a duplicate.

**Test.** `ProducerTableTest.recognizesOldRetryOfProducerThatDidNotStartAtSequenceZero`.

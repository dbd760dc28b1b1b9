# G61: an import of a compressed backlog ran out of memory at every start

**Found by** a model tester, with records of 40 KB that zstd had compressed 20 times.

**Cause.** A poll was bounded by 2,000 records and by compressed bytes, and a drain by 50 ms.

**Fix.** `BoundedConsumer` ends a poll at 8 MiB of decompressed bytes, for every consumer of both bridges, and a drain ends at that size too. Its deserializer fails at the limit; Kafka's consumer then returns the earlier records, and retries that one.
Polls of 32 records were rejected: they still allow 32 MB for each thread, and an export would put a sequence header on most rows.

**Test.** `BridgeLimitsTest.importCopiesACompressedBacklogThatExceedsItsHeap`. It also pins that behaviour of Kafka's client.

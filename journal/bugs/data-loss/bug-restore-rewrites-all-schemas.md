# `force-recovery` at the schema limit ended the coordinator

**Found by** a model tester, with 255 schemas of 261,000 characters and a heap of 384 MiB. The coordinator ran out of memory. Nothing was lost.

**Cause.** The command stored every topic again, with its schema, and existed several times on the heap while it was checked, fragmented and applied.

**Fix.** It stores only the topics that differ from the backup's. The same run no longer ends the coordinator.

**Limit.** A topic whose retention has changed since the backup is still stored with its schema.

**Test.** `MetadataRollbackTest.consentDoesNotStoreTheSchemaOfAnUnchangedTopicAgain`.

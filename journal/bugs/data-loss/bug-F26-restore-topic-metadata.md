# F26: a restore undeclared schemas, and brought deleted output topics back

Found by model testers. The first has the cause of [F25](bug-F25-restore-loses-topic-writer.md). For the second, the restore inferred deletions from deleted shards, but output topics share theirs.

**Fix.** The restore deletes a topic that the adopted topology lacks, if that topology has its shards. Deleting every such topic would be unsafe: if two histories have diverged, the topic may be the newer fact.
It also deletes the log nodes that were removed since the backup.

**Test.** `MetadataRollbackTest.consentKeepsADeclaredSchemaAndTheDeletionOfAnOutputTopic`.

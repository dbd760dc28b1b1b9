# A restore brought removed log nodes back

Found by a model tester. Results then stopped for 75 s, because the watermark waited for the producers of a silent node. The restore added the nodes of the adopted topology, and deleted none;
compare [F26](bug-F26-restore-topic-metadata.md). It now deletes each node that the topology lacks and that holds no replica.

**Test.** `MetadataRollbackTest.logNodeThatWasRemovedAfterTheBackupStaysRemoved`.

# A restore undid the removal of a running node, or of a worker

**Found by** a model tester, as a lead, and repeated in the simulation. A log node that was removed but not yet stopped became active, and got replicas again, although the operator had been told that it may stop.
A removed and stopped worker returned as `DOWN`. A removal that the operator had taken back after the backup began again.

**Cause.** Log nodes stored the topology, which has neither modes nor workers. [The first fix](bug-restore-revives-removed-node.md) therefore covered only log nodes that were already deleted.

**Fix.** `JobBackup` also has the workers and each log node's mode, and the consent adopts them with the jobs. So drains outlast a restore too. If the copy is from an earlier release, the report lists both as lost.

**Limit.** A change of a worker's mode reaches the log nodes with the next assignment, within a second.

**Test.** `MetadataRollbackTest.removalsAndDrainsOfRunningNodesOutlastARestore` and `workerThatWasRemovedAndStoppedAfterTheBackupStaysRemoved`.

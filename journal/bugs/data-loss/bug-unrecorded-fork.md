# A backup that no longer recorded its fork deleted topics without a consent (replaced)

**Found by** a developer, and reproduced in the simulation with 1,100 elections between a cold copy and a backup of the abandoned history.

**Cause.** A history has only its last 1,024 terms, and none before a consent under 0.3.0 or 0.4.0. Every earlier position counted as an ancestor.

**Fix.** If the metadata has changed a topic or retired a replica of such a copy, the other nodes decide. The node joins once half of the log nodes confirm the metadata.
If most present such copies, the coordinators wait, and the consent adopts the newest. Until then the node is refused, and keeps its files.
A consent no longer truncates the accepted terms, which would drop those of the log nodes.

**Rejected.** A wait for each such copy would let one old disk stop a healthy cluster.

**Cost.** Such an old disk cannot join while most log nodes are down. If the backup has at least twice as many log nodes as the cluster, all are refused, and another backup is needed.

**Tests.** `MetadataRollbackTest.backupThatNoLongerRecordsTheForkDeletesNothing` and `logDiskFromBeforeTheOldestRecordedTermCausesNoWaitIfItStartsFirst`.
They replace the expected failure in `MetadataHistoryTest`, which demanded the rejected rule.

[New cluster ids and the choice of a history](../../decisions/forked-histories.md) have replaced this fix.

# A backup could not be restored on its own addresses once the cluster had had another id (replaced)

**Found by** a model tester, who moved a cluster to other addresses and back, and restored a backup from before. Every log node was refused, and no command ended that.

**Cause.** Such a restore keeps the backup's cluster id. To the coordinators it is an original that meets the nodes of its copy, which it must refuse ([F27](bug-F27-copy-accepts-original-node.md)).

**Fix.** A running original has its own log nodes, and restored coordinators have none. If a majority of the log nodes has come only with related directories once the term's grace period is over,
the absent nodes count as never registered, as after a start on new addresses. Their directories then show that the metadata is older than the log, so nothing continues without the operator's consent.

**Rejected.** A new id at every restore would make the operator restart all workers, which may keep running today.

**Limit.** If most log nodes of the backup have been replaced under other ids since, restore it on new addresses.

**Test.** `ColdCopyTest.backupIsRestoredOnItsOwnAddressesAfterTheClusterHasRunOnOthers`.

[New cluster ids and the choice of a history](../../decisions/forked-histories.md) have replaced this fix.

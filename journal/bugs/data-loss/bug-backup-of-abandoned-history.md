# A backup from before the restore of a cold copy deleted newer topics

**Found by** a model tester: 2,499 of 2,499 acknowledged records, and `force-recovery` did not report it.

**Cause.** A restored cold copy assigns the ids again that the abandoned history has used. `RollbackRecovery` took the backup for an ancestor of the log's copy, and united their deletions.
So the backup's deleted shard 4 deleted the log's live shard 4. Its jobs and topics also kept ids that now meant something else.

**Fix.** The log's copy decides. No shard that it lists counts as deleted. A job that it lacks is removed. So is a topic that it lacks or defines differently, with its offsets and recorded positions,
unless a log node stores that topic under ids that the copy has never used. That replaces the separate rules for deleted shards, shared shards, fills and second copies.

**Rejected.** Detecting the fork by the history of terms: the restored coordinators begin terms of their own, which look like those of an abandoned history.

**Limit.** A topic that both histories define alike keeps the backup's consumer offsets, as after any restore.

**Test.** `MetadataRollbackTest.backupOfAnAbandonedHistoryDeletesNothingOfTheCurrentOne`.

# A restore closed the replicas of healthy log nodes

Found by a model tester. The log nodes had restarted since the backup, and one of three was down. After the restore every shard waited for that node.

**Cause.** The restore kept the backup's incarnations. A running node with another one counts as superseded by a later process, and must close and recover its replicas.

**Fix.** The consent adopts the incarnation of each node that has open shards and the newest topology. Adopting that of every node with open shards would be unsafe: a paused process may
really have had a successor. Such a process gets no later assignment, so its topology is older.

**Test.** `MetadataRollbackTest.logNodesThatRestartedAfterTheBackupKeepServingWithoutAThird`.

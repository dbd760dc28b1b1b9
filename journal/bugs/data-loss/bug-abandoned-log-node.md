# One log node of an abandoned history replaces the current topics (fixed)

**Found by** a model tester. A node that had joined after a cold copy started after that copy's restore. The coordinators waited, and the consent lost a topic of 1,000 records, which another topic then served.

**Cause.** `RollbackRecovery.findNewestCopy` compares `servedVersion` across forked histories, so the one with more changes wins against the intact coordinators and all other nodes.

**Fix.** A copy outside the history diverges if its node is unknown, or if it has another topic under a known id. If a majority of every shard's replicas confirms the metadata, that node is refused, keeps its files, and stops nothing.
If it registers before them and causes a wait, the consent ignores its copy and its term. It is deferred for the first 2.5 s of a term, or it could win the race after each coordinator failover.

**What failed.** The first version took only a `servedVersion` above 0 at registration as confirmation. Nodes from a cold copy taken just after the first topic's creation had none, so the cluster still stopped. Healthy replicas in heartbeats now count too.

**Rejected.** Changing only the selection would still stop the cluster, and then admit files of other topics under current shard ids. Recording in the metadata that it has served proves nothing: a backup of the abandoned history has served too.

**Cost.** After a metadata restore, a node that joined after the backup is refused too if a majority of every shard's replicas has recorded nothing since the backup. That state equals a restored cold copy.
After a deferral, a consent is possible 5 s into the term instead of 2.5 s.

**Second fix.** Three more cases showed in the simulation.

- A node that the cold copy has won if no topic id conflicted, as when its history had deleted those topics. The metadata (version 8) now records the position of the newest topic's creation. A copy whose history lacks it diverges too.
- A consent accepts whole terms. So it admitted the node with its files if both histories shared a term, or if `--missing-nodes` named it. A node with another topic under a known id is now refused even within the history.

Their cost: a node from `--missing-nodes` that returns with an unknown term may be refused until it is empty, instead of causing another consent.

**Open.** If no topic was created since the restore, a node that the cold copy has, but whose directory was not put back, still wins, and its deletions apply. The other nodes then have the directories
that stale nodes have after a metadata restore, where the one newer node must win. From the code: the consent may also adopt its copy if `--missing-nodes` names a majority of some shard.

**Tests.** In `MetadataRollbackTest`: `logNodeOfAnAbandonedHistoryReplacesNoCurrentTopic` and `missingLogNodeOfAnAbandonedHistoryIsRefusedWhenItReturns`.
`knownLogNodeOfAnAbandonedHistoryDeletesNoTopicOfTheColdCopy` is an expected failure.

The open case, and the rules above, were replaced by [new cluster ids and the choice of a history](../../decisions/forked-histories.md).

# A metadata restore adopted a refused log node's history (replaced)

**Found by** a model tester. A node that had joined after a restored cold copy was running, refused. The consent after a later metadata restore adopted its copy, and deleted a topic of 1,000 records.
All three current log nodes were then refused, so a second topic was unreadable after a restart. That refusal was a regression of the second fix in `bug-abandoned-log-node.md`.

**Cause.** The current nodes were newer than the backup, so none confirmed it, and the refused node no longer counted as abandoned. A topic id conflict within the history refused a node without a check of the majority.

**Fix.** A replica that has served, is not divergent, and is newer than the metadata counts against a divergent node if neither copy's history contains the other's position. A node that only joined after the backup has not forked.
A topic id conflict refuses a node only if every shard has a confirming majority. If some shard has no majority without the conflicting nodes, they are admitted. Until either holds, the node waits.

**Open.** If the backup knows the node, and no topic was created between the cold copy's restore and the backup, the consent still adopts its copy (`abandoned-log-node`). The other nodes are then admitted with the files of their
former topics under reused shard ids, as before the regression. From the code: so it is with a backup of the abandoned history.

**What failed.** The first test read all topics after one consent. The adopted topics' shards are empty on the restored nodes, and need a second one.

**Tests.** In `MetadataRollbackTest`: `metadataRestoreAdoptsNothingFromARefusedLogNode` and `consentNeverCausesTheRefusalOfAShardMajority`.

[New cluster ids and the choice of a history](../../decisions/forked-histories.md) have replaced this fix.

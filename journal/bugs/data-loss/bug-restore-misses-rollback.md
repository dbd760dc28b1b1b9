# After one metadata restore, a backup took every other history for its own

**Found by** a model tester: a cold copy, a metadata restore, the deletion of a topic and a backup; then the restore of that cold copy, and later of that backup. The log nodes deleted the topic without a consent,
and 2,000 of 2,000 records were lost.

**Cause.** A consent restarted the history a million terms later, and every earlier term counted as contained, whatever its id. So did the terms of the restored cold copy.

**Fix.** The consent records the terms that it accepts: those of the restored metadata, of each node's copy, and of the adopted copy's history, which log nodes now store. They store the shards' recorded positions too, and the consent adopts those.

**What failed.** With only the terms, a shard that both histories have waited for the abandoned history's position. A second consent was refused for good, since healthy followers report no end offsets.

**Rejected.** Recording only the terms that the nodes present would stop the cluster for one old disk from a lost term. Waiting for a majority to disagree comes too late for the first node's files.

**Cost.** A node from `--missing-nodes` that returns with a term that no other node knew makes the coordinators wait for another consent.

A fork before the oldest recorded term is [unrecorded-fork](bug-unrecorded-fork.md).

**Tests.** `MetadataRollbackTest.backupOfAnAbandonedHistoryDeletesNothingOfTheCurrentOne` with `hadRestore`, and `MetadataHistoryTest`. `oldLogDiskFromATermThatARestoreHasLostCausesNoWait` guards the former behavior.

# A restore dropped newer topics if an empty log node started first

**Found by** a tester. After the documented restore, a topic that was newer than the backup was gone with 1,999 acknowledged records, although two of three log nodes were intact.

**Cause.** An empty or stale node contradicts nothing, so the restored coordinators appointed it as the leader of every shard. Each appointment raised the topology version, and the node stored the result as its copy.
The consent took the copy with the highest version, found that the metadata contained it, and adopted nothing.

**Fix.** A copy has a `servedVersion`, which advances only while a shard of the node serves. That takes a quorum, which would have contradicted the backup. The consent selects the term by that version,
and then the newest copy of that term.

**Rejected.** Ignoring the copies that the metadata contains is one line. But after a second restore, or the return of the newest coordinator directories, the empty node's copy is not contained either, and would win.
Sending no assignment before a majority has registered would break `node abandon`, which needs loaded replicas, and two empty nodes are a majority.

**Test.** `MetadataRollbackTest.emptyOrStaleLogNodeThatStartsFirstHidesNoNewerTopic`. All four cases fail without the fix.

**A wrong assumption.** Another tester showed that a serving quorum need not have registered. A running node that had lost the coordinators before the backup still followed its leaders, and registered first.
Its peers list it as dead, so `servedVersion` does not advance then (`runningStaleLogNodeThatRegistersFirstHidesNoNewerTopic`).

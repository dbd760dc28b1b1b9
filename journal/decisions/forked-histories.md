# A restore takes a new cluster id, and the operator decides a fork

**Problem.** A restored cold copy kept its cluster id, so the coordinators had to infer which of two histories was abandoned. Five fixes added votes among log nodes, topic id conflicts and the newest topic's creation.
[One node could still win](../bugs/data-loss/bug-abandoned-log-node.md), and a backup [moved consumers past unread records](../bugs/data-loss/bug-abandoned-offsets.md). No rule can work: stale nodes after a metadata restore have the same directories as
restored nodes beside an abandoned one.

**Design.** `cluster restore` writes a new id, which the existing check enforces. Without it, the term ids show the fork, and the operator names a history. That choice takes a new id too, so absent nodes and
backups of the other histories are refused without a list of them.

The options below were reasoned about, except where a test is named.

| question | options |
|---|---|
| How does a copy on new addresses work without a command? | Log nodes cannot derive the new id from their node files: the original's node would derive it too. So one rule for former ids stays: a directory is accepted at a position that the history records |
| Does a metadata restore take a new id? | No. The log's history continues, and its nodes may keep running |
| A backup on new addresses? | Keeping its id by default would let a copy fence the original's shards. Admitting newer directories of a former id was the deleted `DirectoryLineage`. So it needs `--cluster-id` |
| Does the command store the addresses? | No. A copy that is restored and then started on another base port would take a third id, which its log nodes lack |
| Does every rollback need `--keep-history`? | No. If one history contains every position at which a shard has served, nothing is given up |
| Consumer offsets of the other history? | The partition's end at the fork is unknown. Offset 0 repeats records, and where it is deleted it equals having no offset |

**What failed.**

- The metadata first counted as served whenever a leader reported a position. A stale node that registered first led its running peers, so an ordinary restore looked like a fork
  (`runningStaleLogNodeThatRegistersFirstHidesNoNewerTopic`). A shard's majority must now have registered.
- A directory from before the 1,024 recorded terms at first became a history only when every log node had presented one. A backup that knew a node that was gone then waited for ever
  (`backupThatNoLongerRecordsTheForkDeletesNothing`). Now it causes the wait at once, and the wait ends by itself when other nodes can serve the metadata.
- A consent accepted whole terms, which would admit the other history's part of a shared term. It now accepts exact positions, and widens only the last terms of a plain consent.
- Kafka's topic ids derive from the cluster id, so an export would have taken a restored topic for another one, and repeated all of it. It now compares the topic's own half, and then its fingerprints.

**Cost.** One abandoned node stops a cluster that was restored without the command, where a vote often refused it.

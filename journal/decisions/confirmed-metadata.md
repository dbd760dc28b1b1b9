# A shard's quorum confirms the metadata before anything changes it

**Problem.** Any appointment is safe for the entries, but not for what the leader then does with its metadata. Restored coordinators appointed an empty node, which
[trimmed newer topics](../bugs/data-loss/bug-N1-restore-trims-newer-topics.md). Two empty nodes among five also counted as a confirmation, so jobs were deployed from old commits.

The options were reasoned about, except where a test is named.

| option | outcome |
|---|---|
| followers refuse a leader with a lower topology version | restored coordinators overtake any version, since each appointment raises it |
| followers refuse a leader of another metadata term | needs a new message, so it protects nothing before the finalization, or with a 0.6.0 log node |
| only suspend trimming | the stale leader would still depose the current one, and assign offsets below a newer floor |
| wait for the existing confirmation, a registered majority of any shard | two empty nodes are such a majority, and one shard says nothing of another |
| wait for every log node | one dead node would block every failover |
| **for each shard, the quorum of an election: a healthy majority, or all replicas that are not abandoned** | changes no message, and a shard without that quorum could not elect a leader, unless a replica cannot reach the coordinators |

**Healthy is not enough.** An intact leader that has not registered keeps running, and makes the two empty replicas healthy within a second. Their copies are still those of the restored metadata.
So a replica counts only if its process ran in a term in which the metadata served, which takes a confirmation. From cluster version 8 the registration has the position of the process's first assignment.
Before that, the directory's first position stands for it. That misses two old directories of one shard, if the restored coordinators also begin a second term.

For the same reason, such a node's served position made an ordinary restore look like a fork. Positions in terms in which the metadata never served are now ignored.

**Cost.** A coordinator failover, a lost leader, and a second replica that reaches its peers but no coordinator: that shard now waits until the second replica registers. While no shard can elect
a leader, no topic is created. Before, two restarted replicas of three sufficed for that.

**What no rule detects.** A quorum of a shard whose copies are all as old as the backup. It has the state of a restored cold copy, which must serve. A newer node that registers later stops the cluster with a fork.

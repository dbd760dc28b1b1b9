# The log and the coordinators as each other's witnesses

**Problem.** Release 0.2.0 took old metadata for the truth. Coordinators on old disks made log nodes delete the shards that the metadata omitted, gave a
new topic a forgotten topic's shard id, and repeated rows. In the other direction, nothing knew how far a shard had committed, so two empty disks
and a lagging third reused acknowledged offsets. All of it was reproduced on real processes.

## Noticing old metadata

The options were reasoned about; only the last one was built.

| option | outcome |
|---|---|
| compare the topology version, which log nodes already stored | commits do not raise it, so a backup that is 5 s old looks current. Old metadata also reaches any version by itself while the log is down |
| count commands | the same overtaking: registrations and lost nodes are commands too |
| begin no term before a majority of the log nodes has vouched for it | every failover would wait, and no status or `node abandon` would work while the log is down |
| **a random id for each term, and the ends of the recent terms** | the answer does not depend on when the log node registers |

`MetadataRollbackTest.rollbackIsNoticedAfterTheCoordinatorsHaveCommittedMoreThanTheyLost` covers the overtaking.

A deposed leader is behind the log too. Instead of a rule that tells the two apart, the leader proposes the finding, and only a real leader can commit it. That
also keeps the wait across failovers, and ends it when the newest directories return, since they do not contain it.

Log nodes write their copy behind the assignment. A write before it would add two syncs to each failover, and a full disk could no longer receive the decision that frees it.
The shard directories on disk cover the gap for new shards.

## Consent

Skipping ids alone would leave the topics that were created after a backup on disk and unreadable, and the replicas where they were at the backup.
So log nodes store the whole topology, and the consent adopts the newest.

Jobs at first continued from their commits in the backup. With a backup that was 15 s old the job failed: a changelog keeps only 5 s more than its newest commit needs.
So each assignment also carries the jobs, which log nodes store without reading them. That costs one encoding and one write of their records a second; it was not measured at scale.

Each allocated id, attempt or leader epoch also raises the topology version. The difference of the versions therefore bounds them all, and no counter has to be reported.

## Jobs whose input was lost

| step | what happened |
|---|---|
| fail the job, and refuse `job resume` | rejected: resubmitting needs new output topics, also when the job had read nothing that was lost |
| lower its offsets to the shard's new end, in the command that gives the consent | the job reads the refilled offsets, also if it was suspended meanwhile |
| | `ShardLossTest` then found 1 to 4 new records in a run that were in no output. They were late, and a replay drops what is below the committed watermark. I first took the failure for colliding ids in the test, and it passed after that change |
| add the end offset and a least watermark to the checkpoint (`InputLoss`) | those records are reported as late |

Positions are recorded every 500 ms, but a job commits offsets more often, so it could have read records that no position covered. The election now also checks the
offsets of the retention pins, which log nodes already received.

## An empty node with a used id

Refusing every empty directory would need an operator for each replaced disk. Preferring the node that is caught up lets a duplicate keep the id as soon as it has copied a small log.
The directory that joined first wins instead. The cost: a retired machine that boots with its old disk displaces its replacement, and has to catch up.

A process that was only paused still has healthy replicas when it gets its id back, although its replacement has acknowledged entries since. It closes them first.

## What the simulation found

Damage to any number of nodes needs an oracle that knows what is detectable. The fault stops all commits for one second first, and keeps the intact files, which return only when
the status asks for them.

| finding | outcome |
|---|---|
| a transient read error was reported as a lost segment, which invited a consent that would have trimmed intact data | fixed |
| a new shard waits if one replica has stored nothing yet and another loses its disk | correct: a majority is empty. The simulation consents, and checks that nothing is lost |

With the comparison of positions removed, 12 of the first 100 seeds failed. With no recorded shard positions, no new id for copies, and no closing of replaced replicas, 7 did.

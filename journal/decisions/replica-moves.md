# Moving log replicas

## The problem

Release 0.2.0 replaced a replica in one step: the new node became a voter with an empty disk, and the old one deleted its copy. A replica was healthy if it
answered the coordinator and had lost nothing. Three simulations showed the cost:

- A follower that was cut off from its leader for five minutes counted as healthy. One removal and one lost disk then lost 30,001 of 32,500 acknowledged records.
- A drained node was replaced after 30 s, and deleted its intact data when it returned.
- After two of three nodes were abandoned, the shard waited without end: a replacement needed a serving leader, and the leader needed a second voter.

## Who knows that a replica is caught up

A follower cannot tell a dead leader from a broken link, and two replicas' heartbeats are sent at different times. Only the leader sees the commit position and
the acknowledgements together, so it reports the replicas that have synced what it committed a second ago. The limit is a time because a limit in bytes
would call a disconnected follower of an idle shard caught up.

When the leader is dead, nobody has that report. The choice of a successor then compares the synced positions in the heartbeats, with a margin of 32 MiB.

## How the voters change

The options were compared by reasoning; only the last was built.

| option | why not |
|---|---|
| copy as a learner, then swap the old voter for it in one step | the majorities {old, leader} and {new, third} do not intersect. Treating the new voter as recovering makes elections safe, but entries that only the old voter and the leader have synced still depend on the leader's disk alone |
| add the empty node as a fourth voter, then remove the old one | if the old one is dead, commits need all three others, and so wait for the copy |
| a new leader epoch for each step | every election fails the appends in flight and makes the watermark wait for producers' retries |
| **learner, fourth voter, demotion, retirement, all within the leader's term** | chosen. It is Raft's single-server change, with the coordinator ordering the configurations |

The old replica is demoted and not dropped. That one state covers two cases: its segments remain a source for the copy, and a node that was only rebooting
catches up as a learner and takes its replica back.

Four voters with one dead tolerate no further failure, for the one or two coordinator checks until the demotion. If the new voter fails then, the promotion is reverted.

The first version lost records in 1 of 700 seeds of the cluster simulation, run with far more operator actions than usual. A shard with two replicas went from
three voters back to two, just as the new one's disk filled up. The last entries were on the leader and the demoted replica, and the leader then got an old disk.
Intersecting majorities are not enough if a disk can be lost: an entry must be on a majority of the voters that stay. Three of four always are, and two of three are not,
so in that state a commit needs all three.

## Target and steps are separate

Removal, rebuild, zones and balance only write a target list. The code that is responsible for safety reads nothing but that list and the replicas' reports.
So a wrong policy can waste a copy but cannot lose one, and a new active coordinator continues a move with no state of its own.

# Log replication: one quorum rule, and everything visible is an entry

## Problem

A replica may come back with an old or empty disk, and cannot tell. Raft assumes that it never does. A consumer must also never see an offset disappear
in a failover, although epoch commits reach the log from outside.

## Decisions

The alternatives were reasoned about, not measured.

**One rule for elections and commits.** A quorum is a majority of healthy replicas, or all replicas. The second half covers a power loss, two restarts
at once and clusters of one or two nodes, with no separate cold-start protocol. Since a restarted replica only ever votes together with all others, its
promised term needs no file. The cost: if one of them is empty, the shard waits for the whole copy. Counting a replica as healthy once all have
*promised* would avoid that, but is unsafe without a further round, because a promise may be older than another replica's restart.

**Terms below leader epochs.** A leader that reloads after a disk error has lost entries that followers hold under the same epoch and position, so it must
not lead that epoch again. Asking the coordinator for a new epoch would make every retry depend on it. The term has an election count instead.

**Epoch commits are replicated before they are visible.** Showing rows as soon as the coordinator's message arrives would save one replication round
(3 ms at the median under light load, see [log-storage.md](log-storage.md)). But the old leader can hear of a commit after the new leader's assignment
was sent, and the new leader would then report a smaller end offset. This round is the first thing to revisit if latency needs it.

**No leases.** A deposed leader may serve a stale prefix, which is harmless. The two answers that would do harm, "out of range" and a job's start and end
offsets, first commit an empty entry.

**The clock.** A plain median of ping samples is up to a round trip behind, and would stamp records before they were sent. So a peer whose sample agrees with
the local clock votes for the local clock. With one of three nodes down, the minimum of two clocks would follow a clock that jumps back, so the previous
median votes too.

**Outages.** "A peer is silent" never ends for a dead follower, and "the other leader is silent" never ends for one broken link; both would hold the
watermark for good. Nodes therefore report which input shards are available, and relay first-hand reports by one hop. Gossiping the age of a report was
rejected: transit time is not counted, so a stale report can circulate.

## Evidence

`LogFaultSimulationTest` passed 2,100 seeds. Each has four rounds of overlapping faults: kills, pauses, power loss, partitions, slow, hung, full and
failing disks, old and empty disks, corruption, clock jumps and arbitrary leader appointments, on one, two or three nodes. With a fault put in on purpose:

| fault | seeds that fail, of 100 |
|---|---|
| acknowledging without fsync | 48 |
| a restarted replica is healthy at once | 3 |
| a fence that discards nothing | 100 |

The second is rarely hit at random, so `RecoveryTest.oldDiskDoesNotVote` builds the case directly.

One failure was the test's: with two replicas it corrupted one disk, and wiped the other in a later round, which leaves no copy. The first repair damaged
the same node in every round of a two-node run, which also dropped a promised case: both disks lost in turn, with a recovery between. Now the
damage stays on one node only after that node's disk was corrupted. The failure did show that damage which nobody reads stays until it is the last copy, so replicas now scrub.

# Overlapping a planned restart with the running attempt

## Problem

At 2M events/s on 150 workers, a [relay move](starved-relays.md) cost two seconds with a P99 of 450 to 580 ms. On 15 hosts, restarts for balance or for a slow worker took 0.7 to 1.0 s until the first commit.
The rows [wait for](restart-critical-path.md) the slowest preparation, a round trip through the coordinator, new connections, new readers with cold code, the replay of about 300 ms, and the index of promoted copies.
None of that needs the old attempt to have stopped.

## Options

Only the last was built. The others were rejected by reasoning, and their costs are estimates from [the phases at that size](../measurements/where-the-time-goes.md#after-the-changes).

| option | judgement |
|---|---|
| a second tree of channels within one attempt | no stall, but it moves no key group. With one cell for each host, a relay cannot leave its host, so the moves that matter are others |
| stop the old attempt at a barrier, and hand each replica over without a commit | the new writer must wait for the old one's appends, about 60 ms. Spilling, the lead of lookups and the counts all assume a committed base, and a moved key group needs its former owner's positions |
| stop at a barrier, commit it, and start prepared members | keeps every invariant, but the appends, an epoch and the commit are all in the stall: about 120 ms. A cancelled move must restart the job |
| **let the old attempt run on, and stop only its commits at that barrier** | the restart is an ordinary one with an undo, whose input is already at its receivers. A cancelled overlap needs no message |

The last takes the least code as well. The overlap is in no metadata, since it writes nothing. Its shuffle has a random id, so members that disagree after a failover exchange no frames.

## Details that matter

- The new readers start from older checkpoints than the attempt's base, and the pins follow the base. So a member reports no checkpoint before the base's, and has not caught up while it has a deferred range.
- A slow worker's exclusion restarts the job onto the standby copies. It now overlaps too, unless the rows are over 600 ms late, and the members index those copies meanwhile (`CopyIndexer`).
- The warm-up overlaps every second restart, since the new branch in the path of each record would otherwise deoptimize it on all members at once.

**What failed:** the first version let only workers with an attempt or a preload take part. A spare worker that replaces a slow one has neither, so that overlap always timed out. `OverlapTest` found it.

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
- A preload leaves most of a former standby copy unindexed, so the members index what they will own meanwhile (`CopyIndexer`).
- The warm-up overlaps every second restart, since the new branch in the path of each record would otherwise deoptimize it on all members at once.

**What failed:**

- The first version let only workers with an attempt or a preload take part. An added worker without key groups has neither, so its overlap always timed out.
- The restart for a slow worker overlapped too, until the commit "Restart at once for a slow worker again". The old attempt's last commits need that worker, so it kept its tasks for 1 to 2.3 s more.
  The coordinator's `DrainTest` then missed its limit of 3 s, with workers that answer no overlap. No run on real processes had shown a gain.

## Measurements

Three alternating runs on an idle host of 32 cores, with the log in memory, and [the resume's benchmark](suspended-state.md#measurements) on 10 other cores. All were exact, with no late record.
Each drain moves key groups. The figures are the P99 of the worst second around a move, in ms, of any topic.

```sh
benchmarks/run --workers 20 --slots 6 --rate 200000 --partitions 60 --max-parallelism 80 --seconds 60 --warm-up 20 --ramp 8 \
  --log-nodes 1 --coordinators 1 --data-parent /dev/shm --cluster-options='--worker-heap 1g --data-loops 1' \
  --fault drain:worker-1@30 --fault drain:worker-2@39 --fault drain:worker-3@48
```

| | first move | second | third | longest stall of each run | median second, which has no move |
|---|---|---|---|---|---|
| restart (`65234df5`) | 260, 227, 271 | 277, 204, 193 | 207, 165, 176 | 212, 178, 200 | 127, 115, 116 |
| overlap | 181, 203, 221 | 140, 142, 124 | 121, 130, 128 | 102, 103, 151 | 115, 119, 116 |

So a later move adds about 15 ms to its second instead of 80, and a process's first about 85 instead of 135. All nine overlaps were continued, after 0.88 to 0.94 s.
These runs do not separate the index of the copies from the rest. A relay move uses the same code, but ran only in the simulation.

## What remains

- The rows still wait from the first member's `Prepare` to the last one's. On 15 hosts with steal, its arrival spread over 160 to 210 ms in three restarts. Members could decode it while the old attempt runs, and switch at `Start`.
  The workers that leave would then have to run until that message. This was not built, and the decoding's share of that spread is unknown.
- A move switches about 0.9 s later. One that waits for further workers begins 1 s earlier instead, since `RecoveryStallTest` missed its 3 s for growing back.
- Why a process's first move is slower was not traced. The warm-up does not cover the control loop, `JobHost` or the coordinator.

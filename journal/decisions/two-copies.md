# Two copies of the task group

## The problem

A group restarts whole, so one failed worker stalled every row of its job for 0.6 to 2.3 s. Standby copies shorten the restore, but not failure detection or the restart.
Since [partitions have positions](positions.md), any attempt may append any range, so a second group can do so too.

## Decision

Each copy is a job record of its own. The executor, the workers and the log treat it as any other job, and the log and the data path did not change.
`Metadata` keeps the definition and the fence of the two records equal.

| question | chosen | alternative, and why not |
|---|---|---|
| commits | each copy commits its own epochs, and takes the newer commit when it restarts | One shared commit halves the Raft writes, but a running copy would be told of commits ahead of its own state, and could replace a checkpoint with an older one. Not built |
| retention pins | each copy pins at its own commit, and restarts when it is 60 s behind | With only the newest commit pinned, a restore that outlasts the pin's 5 s of slack finds its changelog deleted, and starts again for ever. Not built |
| start offsets | copy 1 waits for copy 0's first commit | Two first commits can record different start offsets, or different ends of a backfill |
| slots | counted as before; the placement then shrinks a copy to what separate workers give it | A count alone is wrong: three workers of 8 slots do not fit two copies of 12 |

One first guess was wrong. A restarting copy took the whole commit with the higher watermark. A copy with one slow key group can have that watermark, so the healthy copy would have
inherited the lag. Each key group now takes the further of its two positions.

## Measurements

All are from one 32-core host that other work kept at a load average of 45 to 65, so the latencies are noisy. Each copy has 4 workers, at 200K events/s. Every run was recounted as exact.

```
benchmarks/run --workers 4 --rate 200000 --seconds 45 --warm-up 20 --fault kill:worker@32
benchmarks/run --workers 8 --replicas 2 --rate 200000 --seconds 45 --warm-up 20 --fault kill:worker@32
```

| three alternating runs | one copy | two copies |
|---|---|---|
| longest stall, ms | 424, 413, 785 | 173, 192, 262 |
| P99, ms | 269, 276, 682 | 164, 220, 266 |
| last row above 250 ms after the kill, s | 0.4, 0.4, 5.7 | none, 2.1, 10.7 |
| the killed group's time without commits, ms | 428, 432, 884 | 682, 749, 990 |
| worker cores | 2.0, 2.2, 2.1 | 2.8, 3.1, 2.8 |
| log node cores | 2.6, 3.1, 2.9 | 3.1, 3.2, 2.6 |
| bytes that the log nodes write per event | 615, 674, 554 | 686, 603, 579 |
| bytes that the coordinators write per event | 322, 323, 303 | 622, 584, 541 |

Two of the three runs with two copies had rows above 250 ms. On this host they cannot be told apart from the other load, and were not traced. The worker CPU is
less than double, probably because much of it is per barrier and per thread at this rate.

In the simulation's `TwoCopiesTest`, the largest latency is about 180 ms through a kill, a pause and a partition. Both copies are current again after at most 1.4 s.

### What the losing copy costs

The concern was a refusal and a sort in `RowCutter` at every barrier. Temporary counters in `PartitionWriter`, in the last 10 s of three workers in one run without a fault:

| | ranges that were cut, of those sealed | bytes sent, of those sealed | time in the cutter |
|---|---|---|---|
| rows | 1.4 to 1.9% | 100 to 101% | 12 to 36 ms |
| changelogs | 8 to 10% | 115 to 120% | 9 to 32 ms |

Both copies mostly have the same barriers, so the log already has the loser's whole range, and the loser drops it without a cut. Changelog ranges are collected for 50 ms, and
so end at different times. Cutting takes under 1% of a core, and was left as it is. The log receives every range twice, and replicates it once.

### A copy without state

All four workers of one copy were killed with 1.1 GB of state, and started again after 1 s. The copy had slots after 3.5 s, and was current within 13 s of the kill, on cold JVMs.
Meanwhile the other copy, which shared the host and the log with that restore, had a stall of 368 ms and a one-second P99 of up to 437 ms. This was one run, with `--seconds 105 --fault kill:worker-0,worker-1,worker-2,worker-3@80+1`.

## Standby copies and slow workers

Standby copies are off for such a job. They would double the state again to shorten a restore that no row waits for. The price is in the table: the killed copy is back about 0.1 to 0.3 s
later, and more with larger state.

The rules for slow workers stay. Latency no longer needs them, but a copy with a slow worker could not take over without a delay, so the job would have lost its redundancy.

# What a standby keeps

## Problem

A standby applied each changelog batch like an owner. That doubled the memory (69 bytes per id against a goal of 40) and added about 40% to the
operators' CPU time, for a hash index and counts that are used only after a failure. Both are functions of the changelog, so they can be built at the
promotion, if that is fast enough for a stall under 1 s.

## Measurements

`BenchmarkMember` with the options `PRELOAD` (indexed) and `STANDBY` (stored), alternating in one JVM; the method is in
[operator-cpu.md](operator-cpu.md). C2 is 125K events/s in 16 key groups; C1 is 13K events/s in 4, with cold caches. Each cell has two separate runs.

| per event | indexed | stored |
|---|---|---|
| CPU with C2, ns | 401, 471 | 25, 32 |
| CPU with C1, ns | 627, 709 | 59, 69 |
| bytes per id | 34.6 | 18.4 |
| bytes per card event, and per merchant event | 21.0, 4.7 | 6.6, 2.9 |
| promotion with C2, ns: ids; cards; merchants | 0 | 30, 29; 129, 141; 37, 42 |
| promotion with C1, ns | 0 | 97, 48; 217, 200; 72, 70 |

One run each on a cluster, with a kill and no recount. A worker holds 15M ids and 15M card events, and each survivor takes over a third of them.

```sh
benchmarks/run --workers 4 --log-nodes 1 --coordinators 1 --rate 1000000 --ramp 5 --seconds 88 --warm-up 62 --retention 60s --topic-retention 15s \
  --recount none --data-parent /dev/shm --fault kill:worker-1@80 --cluster-options='--worker-heap 4g --data-loops 1'
```

| variant | stall in ms: unique, cards, merchants | worst one-second P99 from second 60 to the kill, ms |
|---|---|---|
| always stored | 573, **3,595**, 2,419 | 340 |
| stored below a limit, then indexed at once | 326, 327, 397 | **749** |
| stored below a limit, then indexed gradually (chosen) | 569, 569, 654 | 281 |

The first two runs had a profiler attached from about second 60. In the last two the ids crossed the limit at about that time. The host's speed varied by
50% between runs, so their worker CPU (2.4, 2.5 and 2.9 µs per event, during that transition) compares nothing.

## Decision

A copy only stores its entries while the share that one member takes over from one failed owner is below 96 MiB of ids (5.4M) and 4 MiB per window stage
(630K card events). Above that it is indexed for good. From the sizes above, at 2M events/s:

| workers | ids | windows |
|---|---|---|
| 150: one key group of 1M ids and 200K card events | stored | stored |
| 16: one key group of 4.7M ids and 940K card events | stored | cards indexed, merchants stored |
| 4 | indexed | indexed |

So the saving is for large groups and low rates. The 150 and 16 rows were not run with a fault here. One run of 16 workers at 300K events/s, where all copies
are only stored, had a stall of 633 ms after a kill, and exact rows. With a stored copy an id takes 53 bytes, so the goal of 40
is still missed: the two copies of the id and its time alone take 37.

## Wrong guesses

- We expected 5M window entries to be counted in 0.85 s, as in the benchmark. It took 3 s, since a restoring window gets only the time that epochs leave,
  and its new tables are all copied by the garbage collector. Ids do not have this problem: the whole group waits for them.
- We predicted a copy's final size from its first sixteenth, to index it while it was small. A rate that rises later defeats any prediction, and all
  copies of a worker then cross the limit together. A bounded amount of work per fetch needs no prediction.

Only reasoned about: keeping ids as raw batches too would save the 20 ns of appending them, but adds that to a promotion that the whole group waits for.

# Shortening a restart

## Problem

On 150 workers on 14 hosts at 2M events/s, with `1c228fe4`, in ms:

| fault | detection | planning | prepare | restore | first commit | stall at the consumer |
|---|---|---|---|---|---|---|
| a kill, the first restart | 105 | 24 | 261 | 138 | 180 | 1,100 |
| a pause | 623 | 17 | 133 | 41 | 717 | 1,650 |
| a drain | 6 | 17 | 101 | 35 | 296 | 440 |
| growing back | 27 | 26 | 122 | 24 | 629 | 790 |
| a host cut off | 610 | 21 | 122 | 142 | 1,723 | 2,700 |

The first commit grew with the backlog, so the first rows waited for all of it. A profile of a first prepare had 70% of its samples in the interpreter.

## Changes

| change | what it removes |
|---|---|
| the first passes, barriers and fetches are small, and grow | the first rows waited until the whole backlog had been shuffled and deduplicated |
| the restore, the index of a promoted copy, its windows and the first fetch begin at `Prepare` | three round trips and the index build followed `Start`, one after another |
| a writer asks for its position at `Start` | the first append was always refused. With two copies, the one that restarted sent its whole backlog to the shards that the other was using |
| the warm-up restarts its group, moves key groups, and has a relay | undo, restore and cut ran in the interpreter, and their first branches deoptimized the data path |
| large control messages are compressed | the coordinator sent 150 deployments of 26 KB, which are now 9 KB. Their arrival had spread over 40 to 100 ms |

## Measurements

One 32-core host at a load average of about 90. The variants ran interleaved and overlapping, three times each, and all were slower in the first round. Four workers have no relay and a
small deployment, so the first and last changes do not show here, and neither was measured by itself.

```sh
benchmarks/run --workers 4 --slots 8 --partitions 4 --max-parallelism 16 --log-nodes 1 --coordinators 1 --seconds 46 --rate 54000 --recount none \
  --data-parent /dev/shm --fault kill:worker-3@28 --fault drain:worker-1@37 --cluster-options='--data-loops 1 --worker-heap 1g'
```

The load began 8 s later than usual, so that the warm-up had ended.

| ms | bounded passes only | all but the warm-up's restarts | all |
|---|---|---|---|
| kill: stall | 510, 741, 389 | 1,127, 711, 385 | 602, 418, 276 |
| kill: prepare to first commit | 367, 386, 282 | 578, 379, 216 | 254, 192, 154 |
| the drain that follows: stall | 176, 182, 110 | 236, 141, 111 | 176, 147, 96 |
| drain: prepare to first commit | 155, 160, 140 | 196, 121, 91 | 117, 93, 73 |

So the warm-up is what shortens a first restart, and the removed round trips a later one.

## Wrong guess

The spread of the prepares was taken for CBOR's decoder running cold, and `Prepare` got a binary format. A second decode of 150 members took 2.9 to 3.6 ms with CBOR and 2.5 to 2.9 with
that format, which was also larger. It was removed again; its commit is "Encode Prepare in binary".

## Not built

- **A planned move without a restart.** The old attempt would stop at a future watermark, while the new one already shuffles the records above it. Each key group would pass from one to the other
  without an undo. By counting round trips that stalls about 100 ms on several hosts, where a restart needs over 200. It needs two attempts at a time on one loop. A simpler [overlap](overlap.md) was built later.
- **A fresh commit before a planned move.** It would save replaying about 130 ms of input, or an estimated 30 ms.
- **One kind of standby copy.** Stored copies alone stall a group of 4 for 3.6 s, and indexed ones alone cost 0.6 µs per event and 16 bytes per id more ([standby-state.md](standby-state.md)). Neither was
  measured again.

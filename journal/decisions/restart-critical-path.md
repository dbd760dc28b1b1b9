# What a restart of a large group waits for

## Problem

A killed worker stalled rows for 1.5 s on 50 and on 150 workers of one host, and a paused one for 1.6 s. The targets are 0.5 s and 1 s. After all workers were killed, rows took 10.7 s from their registration, against 5 s.
The coordinator's phases added up to 0.7 s less than the stall, since `first commit` can end before any new row.

## Roofline

With no computation and links of 1 to 3 ms, the simulated group of 24 members commits again 72 ms after the decision to restart. A pause adds its timeout of 600 ms.
At 2M events/s on 150 workers, a member replays about 0.3 s of its 13K events/s, which is 12 ms of CPU time. A promoted standby indexes 1M ids in about 30 ms, or counts 200K window entries in about 30 ms.
So a kill needs about 200 ms, and a pause 800.

## The trace

Each member printed the time of each step of its first barriers. Cells are the median and the last member, in ms after the fault. These are single runs at 667K events/s on 32 quiet cores, with the log in memory, before any change below.

| | base epoch | prepared | started | ids restored | first shuffle | deduplicated | windows | past the fault | durable | stall |
|---|---|---|---|---|---|---|---|---|---|---|
| 50 workers, first kill | -300 | 125, 185 | 192, 205 | 150, 168 | **396, 416** | 404, 532 | 557, 606 | 657, 705 | 760, 851 | 949 |
| second kill | -320 | 74, 104 | 120, 137 | 108, 138 | 185, 204 | 193, 225 | 240, 252 | 299, 337 | 329, 367 | 392 |
| pause | -320 | 588, 636 | 642, 648 | 621, 632 | 716, 729 | 719, 749 | 798, 825 | 858, 904 | 884, 929 | 962 |
| 8 workers, kill | -217 | 60, 66 | 82, 84 | 66, 80 | 115, 117 | 120, 130 | 174, 191 | 252, 254 | 269, 282 | 298 |
| all 8 killed, with about 16M ids | -220 | 1,816, 1,833 | 1,847, 1,871 | 2,663, 2,889 | 2,635, 2,677 | 3,111, 3,466 | 3,858, 3,920 | 4,289, 4,311 | 4,326, 4,363 | 4,625 |

The same group takes 949 ms or 392 ms. The first kill also changed the cell size from 8 to 7. Relays were chosen by index, so nearly all input went to members whose source code had only run in the warm-up.
That run does not separate new relays from the restart's own cold code.

## Decisions

| change | reason | gain by itself |
|---|---|---|
| relays are [ranked by a hash of their address](member-cost.md) | a loss shifts the cells, but few relays | not measured by itself |
| standbys build their index when the owner has been silent for two thirds of its timeout (`PrepareTakeover`) | the group is stalled then, and its loops are idle | the promotion's 30 to 140 ms, after a pause or a cut (computed from [standby-state](standby-state.md)) |
| a member that restores all its ids releases one barrier until that is committed (`BarrierPacer.deferBacklog`) | decoding has priority, so the backlog ran ahead of the restore. A reader of 12 members could decode 384 MiB first | decoding was 0.9 of the data loops' 4.6 s until the first rows, in one profile of 4 workers |
| the coordinator logs how a restart caught up (`CatchUpTrace`) | the phases end too early, and name no worker | |

A false suspicion costs the memory of those indexes until the copies are dropped. So nothing is indexed if most workers are suspect.

## On 150 hosts

One run at 2M events/s with full state, on about 130 workers, had the changes above. Its hosts had varying steal.

| fault | detection | planning | prepare | restore | first commit | stall | the job has caught up, after planning |
|---|---|---|---|---|---|---|---|
| kill | 83 | 13 | 68 | 85 | 318 | 0.7 s | 1.1 s |
| pause | 638 | 16 | 67 | 0 | 326 | 1.35 s | 0.9 s |
| all paused for 15 s | | | 81 | 0 | 1,635 | | 8.7 s |
| all killed | | | 297 | 3,141 | 441 | | 17.7 s |

In both drains no row came for 2 to 5 s. The longest `deduplicate` steps, of 4.0 and 7.3 s, were on readers. Decoding always came before a pass, and a reader decodes for 12 members, up to 12 times the lead.
The same readers had the longest steps after the kill and the pause.

These alternating runs compare two remedies with decoding first, on six shared cores of a host with a load average of 40 to 140. They have no recount.

```sh
benchmarks/run --workers 3 --rate 200000 --ramp 6 --seconds 45 --warm-up 10 --log-nodes 1 --coordinators 1 --recount none \
  --data-parent /dev/shm --topic-retention 30s --cluster-options='--worker-heap 1500m --log-heap 1g' --fault pause:all-workers@17+15
```

| while a pass is due | drain, s | with decoding first | longest `deduplicate`, ms | with decoding first |
|---|---|---|---|---|
| passes first, after 8 slices (be2bc428, removed) | 5.3, 10.6, 12.8, 12.0, 9.2 | 4.9, 6.3, 12.7, 5.8, 6.3 | 430, 253, 337, 815, 175 | 537, 1,243, 1,413, 746, 678 |
| equal time, after 3 ms (chosen) | 5.7, 4.8 | 6.3, 4.8 | 627, 612 | 1,406, 732 |

A source requests more input only when it has decoded a response, which is probably why passes first drained more slowly. Equal time has not run on 150 hosts.

## Wrong guesses

- **That the base epoch was 640 ms old.** It is 300 ms behind the fault, of which 100 are the usual latency. The replay is one barrier, about 100 ms.
- **That standbys which follow every 4 s delay a restart.** Their ids are restored before the last member has started.
- **That the first restart loads many classes.** A worker loads 3. The coordinator loads about 30 before it sends the new attempt, in 30 ms on a busy host.

## Not built

- **A handover of a log leader without `retry_timeout`.** Steady producers already need none. For others, the hold could end once every refused batch has reached the new leader, which needs evidence from all nodes.
  The drained node's end would still count as refusing batches for 10 s, so a rolling restart would gain nothing until that has evidence too.

## A slice's least cost

The equal shares of time broke `SaturatedMemberTest.rowsOfABacklogLeaveBeforeTheRestOfTheirResponseIsDecoded`, because the simulated clock does not advance within a slice, so decoding never had a lead.
A slice now counts as at least 200 µs, which bounds the lead to 15 slices; with 100 µs the test still failed. The drain was not timed again with that minimum.

## New readers

A later run on 150 hosts (`8d864c9f`, full state) recorded every member's steps through a kill and a pause, which stalled the consumers for 0.87 and 1.7 s. Its clocks were up to 46 ms apart.
Times are in ms after the fault, for the barrier just above the old attempt's last row.

| | started | the former readers have decoded their first responses | new readers | the last of them has | first shuffle, median | second shuffle | durable, last |
|---|---|---|---|---|---|---|---|
| kill | about 150 | 215 to 285 | 2 | 525 | 500 | 561 | 712 |
| pause | about 800 | 805 to 855 | 6 | 1,252, and the second ones at 1,609 | 1,546 | 1,610 | 1,810 |

So three things were ours. The operators and the promotions took under 70 ms after the kill.

| cause | change | gain by itself |
|---|---|---|
| cells were ranges of member indexes, so a loss shifted them, and members began to read with cold code | the cells are formed around the members with the lowest hashes (`Cells`). Readers get equal ranges of partitions, whatever their cell | no new reader unless a reader was lost, and then one; `CellsTest` tries every loss. From the table, 240 ms of the kill |
| a reader decoded partition after partition, so its first barrier waited for nearly the whole response. After the pause, that ended 150 ms before the first new row | decoding in time order (`FetchedInput`), and a first fetch of half a barrier's input instead of a quarter | not measured by itself |
| the warm-up had ended with an exception on 143 of the 150 workers | `a91a75ee` | in one profile of each on one host, a promotion no longer deoptimized the loop that adds window entries |

Between shards, time order applies only until one barrier's input is released. In a drain, all responses would otherwise end together, and their next fetches would overlap no decoding (reasoned).

The new cells ignore the order of host names, which may have kept a cell within one zone. They also showed that the [detours](shuffle-detours.md) of several links to one host started one after another:
81 ms in `DetourTest`, and 51 ms now that they start together.

One later run with these changes and others had 110 s of state. Its pause had no new reader, and stalled the consumers for **0.98 s**; the first shuffle ended at 892 ms, and the rows were durable at 984.
Its kill hit a reader, and stalled them for **0.76 s**. The first shuffle ended at 339 ms. A relay whose host lost CPU time then took until 511 ms for its deduplication, and the slowest appends took 230 ms.

With full state, at `8137a4e9`, the consumers stalled for 1.0 s after a kill, of which the job counted 0.45, and for 1.07 s after a pause. **Both targets are still missed there.** Those runs were not analysed step by step.

### What lost

Two alternating runs each on 32 quiet cores, before the changes above. All were exact.

```sh
benchmarks/recovery --workers 20 --rate 267000 --partitions 60 --max-parallelism 80 --state-seconds 62 --ramp 6 --warm-up 40 \
  --scenarios kill,pause,log-cut --data-parent /dev/shm --cluster-options='--worker-heap 1500m'
benchmarks/recovery --workers 3 --rate 200000 --partitions 24 --state-seconds 22 --ramp 6 --warm-up 15 --scenarios rolling \
  --data-parent /dev/shm --cluster-options='--worker-heap 4g --data-loops 2'
```

| stall, ms | kill | pause | cut from a log node | rolling restart, on 10 cores | state, MiB | worker µs per event: 20 workers; 3 |
|---|---|---|---|---|---|---|
| as released | 262, 194 | 827, 864 | 632, 647 | 596, 639 | 1,414, 1,420 | 6.8, 6.5; 4.2, 4.3 |
| window copies counted from 512 KiB on (`8fc9e38c`, removed by the next commit), and 5 s between the log nodes' restarts | 175, 163 | 761, 795 | 719, 618 | 450, 613 | 1,810, 1,808 | 6.7, 6.7; 4.8, 4.6 |

- **Wrong guess:** that counting a promoted window limits a restart. It took 150 to 190 ms in a trace of 5 workers with an unfinished warm-up, but at most 24 ms in any step after the kill on 150 hosts. The 60 ms do not justify the memory.
- **Wrong guess:** that a drain's successor is too cold to lead. On seven crowded cores a rolling restart stalled for 2.1 s, while the producers' backlog reached a node that had run for 8 s. With enough cores, the wait gained nothing certain.
- Larger bursts in the warm-up left a new reader's deoptimizations unchanged, in one run each.
- An earlier check of the path to a log node would save 100 ms of a cut, but would then fire after 350 ms. The network of the 150 hosts holds packets for up to 390 ms, so it was not built.
  An exclusion now moves the leaders at once, 20 ms later in the runs above, instead of at the next check of every 100 ms.

A further rolling restart, at `033cd0bc` on 8 cores beside other work, stalled for **1.2 s**, and was exact. So the target of 1 s is met only with spare cores.
One fivefold burst, to 1.5M events/s on 8 workers and 20 cores, had a P99 of 182 ms, and was exact. None of these has three runs, or a comparison with 0.5.0.

The stall that `benchmarks/run` prints for a rolling restart ends when the rows have first caught up: 73 ms in the crowded run. `benchmarks/recovery` reports the longest one.

### What remains

A pause costs its timeout of 600 ms, up to 50 ms until the next check, and then the slowest of 150 preparations, which took 113 and 136 ms on the same host.
With the two shuffles and the append of an ordinary barrier there, 110 ms, that leaves about 100 ms of the target for the replay.

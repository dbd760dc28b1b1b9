# The tail on a real disk

One idle VM of 32 cores, with 1M events/s on 8 workers, and three log nodes on one virtio disk under ext4 without a journal. Times are in ms.

```sh
benchmarks/run --workers 8 --rate 1000000 --seconds 70 --warm-up 30 --topic-retention 40s --engine-cores 0-19 --tool-cores 20-31 --trace
```

## The device has two states

| load | MB/s | longest write |
|---|---|---|
| nine writers of 1 MiB, direct and synced: the first 20 GB | 1,750 to 2,380 | 7 to 56 |
| the same from then on | 480 to 530, with 730 and 900 for 2 s each | 31 to 90 |

The log writes 460 MB/s. The device then alternates between the states, for 15 to 30 s each; we assume that the hypervisor throttles a write-back cache. Of the measured seconds of two runs of 80 s:

| seconds | device busy | MB/s | write requests/s; flushes/s | that second's P99 of the rows |
|---|---|---|---|---|
| fast | 26 to 49% | 460 | 4,000 to 5,100; 900 to 990 | 113 to 135 in nearly all |
| throttled | 92 to 100% | 440 to 460 | 2,600 to 3,600; 270 to 380 | 176 to 1,121; mostly 220 to 380 |

Discards were 0.2 to 22 MB/s, and as high in fast seconds as in throttled ones. Reads were 0. So neither deletions nor the scrubber stall the device: **it is saturated by the log's bytes.**

## Where the time goes

97c46035, one traced run without a recount: P50 110, P99 428, and an input floor of 71 and 182. The limit is about 100: the disorder of 50, half a barrier interval, the producers' hold of 20, two syncs and the operators.

| paths | disorder | barrier | hold | input | decode to windows | append | total |
|---|---|---|---|---|---|---|---|
| middle fifth | 50 | 15 | 20 | 9 | 9 | 10 | 112 |
| P90 to P99 | 50 | 10 | 10 | 121 | 36 | 119 | 347 |
| slowest 1% | 50 | 8 | 46 | 162 | 61 | 147 | 473 |

- A log sync overlaps 86% of what the slowest 1% take beyond the median: 40% in `input`, 36% in `append` and 10% in `hold`.
- The 14,710 syncs above 5 ms took 21 in the median, 48 at P90, 105 at P99 and at most 172. No safepoint of a node took over 17.
- The host had 9.1 busy cores, 2.8 in I/O wait, and no steal. Everything waits for the device.
- A row waits for two commits in series, and each of them for the running sync and then for its own. A new segment adds two to four syncs of directories, on all replicas at once, about twice a second.

On another VM, whose disk was never throttled, no sync took over 26 ms. The P99 of 198 there came from a load generator that waited for its CPUs.

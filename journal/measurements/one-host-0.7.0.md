# Release 0.7.0 on one host, with the log on disk

Release 0.6.0 (9a4c6b2e) and 20ff5b60, which precedes the last fixes of 0.7.0, on three fresh KVM guests with 32 AMD EPYC vCPUs and 128 GiB. Three log nodes share one virtual disk.
Each guest touched 100 GiB of its memory, and then ran both versions at 1M events/s and both at 600K, with no warm-up run. Each version used its own load generator and verifier.

```sh
benchmarks/run --workers 8 --rate RATE --seconds 70 --warm-up 30 --drain 3 --recount deferred --recount-heap 48g --engine-cores 0-19 --tool-cores 20-31
```

These are all twelve runs. **Each was recounted to its end: exact, with no late record, failed send or restart.** No id expires in 70 s.
A deferred recount adds under a minute, and needs 29 GiB of disk at 1M/s. Live recounts had [fallen behind](../decisions/disk-tail.md#a-new-segment) a topic retention of 40 s.

- Latencies are in ms, of the worst output topic. CPU is in µs per event, of workers, log and coordinators.
- A **busy** second is one of the 39 measured in which the device had a request in flight for at least 80% of the time (`/sys/block/vda/stat`). It stands for [the throttled state](disk-tail.md#the-device-has-two-states), which a guest cannot observe directly.
- "Median second" is the median of the unique rows' one-second P99, in busy seconds and in the others.
- "vCPU wait" is the time for which all vCPUs together waited for the hypervisor during a run of about 135 s. An overloaded one had given 300 to 650 s. Steal was at most 0.1 cores in the measured seconds.

## 1M events/s: 456 to 465 MB/s

| guest, run | version | P50 | P99 | floor P50, P99 | CPU | sum | busy seconds | median second | vCPU wait, s |
|---|---|---|---|---|---|---|---|---|---|
| A, 1 | 0.6.0 | 106 | 432 | 70, 125 | 2.57, 1.77, 0.24 | 4.58 | 13 | 228, 117 | 1.3 |
| A, 2 | 20ff5b60 | 108 | 543 | 70, 211 | 2.62, 1.81, 0.26 | 4.69 | 14 | 378, 118 | 1.0 |
| B, 1 | 20ff5b60 | 121 | 504 | 74, 228 | 2.90, 1.92, 0.29 | 5.11 | 18 | 440, 126 | 20.0 |
| B, 2 | 0.6.0 | 113 | 755 | 71, 269 | 2.75, 1.76, 0.25 | 4.76 | 18 | 454, 118 | 3.3 |
| C, 1 | 0.6.0 | 109 | 265 | 71, 120 | 2.51, 1.79, 0.24 | 4.54 | 16 | 212, 121 | 22.8 |
| C, 2 | 20ff5b60 | 107 | 433 | 70, 176 | 2.55, 1.79, 0.26 | 4.60 | 14 | 334, 120 | 0.4 |

**All six miss 250 ms, and they show no gain.** The median P99 is 504 against 0.6.0's 432, inside its range of 265 to 755.
On each guest the second run was the worse one, whichever version it was, so three pairs cannot separate the version from the order.

## 600K events/s: 302 to 311 MB/s

| guest, run | version | P50 | P99 | floor P50, P99 | CPU | sum | busy seconds | median second | vCPU wait, s |
|---|---|---|---|---|---|---|---|---|---|
| A, 3 | 0.6.0 | 112 | 207 | 64, 102 | 3.13, 2.90, 0.40 | 6.43 | 22 | 146, 118 | 0.7 |
| A, 4 | 20ff5b60 | 104 | 137 | 62, 79 | 3.19, 3.23, 0.43 | 6.85 | 4 | 138, 119 | 1.8 |
| B, 3 | 20ff5b60 | 105 | 167 | 62, 88 | 3.42, 3.48, 0.47 | 7.37 | 4 | 165, 120 | 3.4 |
| B, 4 | 0.6.0 | 124 | 241 | 68, 122 | 3.44, 3.16, 0.45 | 7.05 | 31 | 167, 120 | 1.7 |
| C, 3 | 0.6.0 | 122 | **1,887** | 67, 261 | 3.65, 3.04, 0.43 | 7.12 | 26 | 170, 133 | 1.4 |
| C, 4 | 20ff5b60 | 122 | 238 | 67, 111 | 3.56, 3.51, 0.47 | 7.54 | 30 | 161, 122 | 2.1 |

The new version has the lower P99 in each pair, but **that is no proven gain**. Its two best runs had 4 busy seconds, against 22 and 31, and a busy second costs both versions about the same.
With 30 and 31 busy seconds, on different guests, the P99s are 238 and 241. Whether the version affects the number of busy seconds was not tested.
The 1,887 is one episode of four seconds, in an interval of 10 s in which the device wrote only 266 MB/s. That run was not traced.

**Wrong guess:** that the disk has no slow state below its sustained 460 MB/s.

## CPU

The new version took more in all six pairs: 1 to 7% at 1M/s, and 5 to 7% at 600K/s. There, the log nodes took 10 to 15% more. The cause was not profiled.

Not measured for this release on such a host: the log in memory, 150 workers, higher rates, and `benchmarks/drain`.

# The cost of a member

**Problem.** At 1M events/s, 150 workers on one host spent two thirds of their CPU outside the operators. The goal for that part was 2.5 µs per event, and 1.3 on 8 workers.
**Both were missed:** it is at least 4.3 on 150 workers, and about 1.9 on 8 with the compiler.

Each figure is one run of 32 s on a 32-core guest, measured from second 16, without a recount. "Before" and "after" ran on different guests, and "after" includes a new
store of pending records. So they show a direction, not a gain. The log's flush schedule and the new window state are in neither.

| workers at 1M/s | barrier, ms | data loops, cores | wake-ups/s | worker µs per event | P99, ms | steal, cores |
|---|---|---|---|---|---|---|
| 8 with two loops, before | 10 | 3.83 | 16,000 | 4.47 | 112 | 0 |
| 8 with one loop, before | 30 | 2.05 | 3,500 | 2.64 | 424 | not recorded |
| 8 with two loops, after | 20 | 3.26 | 10,000 | 4.52, with 1.0 of compiling | 143 | 0 |
| **8 with one loop, after** | 20 | 2.72 | 4,600 | 3.56, with 0.65 of compiling | 141 | 0.4 |
| 150, before | 60 | 8.60 | 23,100 | 9.82 | 216 | 0.3 |
| **150, after** | 60 | not sampled correctly | | 9.99 | 562 | 3.3 |
| 150, after | 80 | 7.87 | 14,300 | 9.45 | 434 | 1.8 |
| 150, before | 100 | 6.41 | 15,300 | 7.41 | 679 | not recorded |
| 150, after | 100 | 6.22 | 13,100 | 7.32 | 246 | 0.1 |

At 2M/s, 150 workers delivered 1.41M/s. **No gain has been shown on 150 workers**, and 8 workers have a higher P99.

## Roofline

The two intervals give 2 ms per member and barrier. The minimum is about 12 socket calls, the relay's share included, and five wake-ups: 0.7 ms, or 1.8 cores at 60 ms.
The control loops add 0.65 cores in 36 wake-ups per worker and second. One key group per member instead of four saved 0.4 ms per barrier.

After the changes a data loop of 150 had these shares, in percent: operators 41, socket calls and sleeping 17, Netty 13, shuffle 10, log client 7, tasks 6, standbys 3, progress 2, epochs 2.

## Changes

| change | measured by itself |
|---|---|
| the first round's relays read the input | no. The busiest loop of 150 went from 75 to 128 ms/s at 100 ms barriers, and the median from 38 to 32 |
| common ticks, 20 ms barriers under load, changelogs on the same barriers | no |
| sections by destination; fewer lambdas, streams and timers; waits reported only in a stall | together, 25 workers with C1: 1.96 to 1.39 times the operators' time outside them |
| half as many data loops in a local cluster | the third and fourth rows. [Reverted](../measurements/main-job-on-one-host.md#data-loops), since it lengthened the P99 |
| coordinators without C2 | their compilers had taken 0.12 to 0.27 cores. The steady state after many minutes was not compared |
| standbys read every 4 s instead of 2 | no |

## What failed

- **Wrong guess:** messages and wake-ups are most of a barrier. The kernel has a sixth of a data loop. The rest is a flat profile of cold code, so fewer frames gained little.
- **Reading on the relays concentrates the work** on 13 loops, each pinned to a pair of CPUs with eight other workers. It may lengthen the first shuffle; no quiet run has compared both.
- **Less inlining does not shorten C2's work.** Four workers of one cluster had different options. Compiling took 121 ms/s by default, 123 with the log's limits, and 104 with
  `dontinline` for Netty, streams and the log client. Their loops took 176, 183 and 188 ms/s, and that with C1 only 238.

Only reasoned about: deduplication on fewer members does not fit their memory. Unix sockets or shared memory would save a part of the kernel's sixth, and no wake-up.

## Why 0.5.0 took more than 0.2.0

This is open. On a busy host 0.2.0 stretched its epochs to 19 ms while 0.5.0 stayed at 10, which would explain it. But in that pair of runs, on four workers, both took 11 µs per event.

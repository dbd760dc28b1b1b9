# The cost of a member

**Problem.** At 1M events/s, 150 workers on one host spent two thirds of their CPU outside the operators. The goal for workers was 4.0 µs per event on 150 of them, and 1.7 on 8. **Both were missed.**

| workers at 1M/s, quiet host, log in memory | release 0.5.0 | after the [first attempt](#the-first-attempt) | with the options and the first two changes below |
|---|---|---|---|
| 150: µs per event, P99 in ms | 9.07, 177 | 7.84, 183 | 7.01, 177 |
| 8 | 4.31, 111 | 2.70, 129 | 2.51 and 3.03; 123 and 152 |

Each is one run of 36 s without a recount, measured from second 16. The last column includes changes of the operators, and its row of 150 lacks the options for C2, which those workers do not use.
The later changes below were not run on a quiet host. At 2M/s, 150 workers took 5.0 µs and delivered the rate with a P99 of 440 ms; the log's loops were the limit.

## Method

Unless a figure says "quiet host", it compares workers **within one cluster**: every second or fifth worker ran another build or other JVM options. That ranks variants even on a busy host, which this was.
The clusters had 35 to 48 workers with C1 on six cores, or 4 to 5 workers with C2. A figure is the CPU time of a member that is no relay, in one run of 12 to 20 s. Cache counters were not available.

## What one barrier costs

System calls per second, counted with strace, of 48 workers in seven cells, at 33 barriers and 10 epochs per second:

| thread | sends | receives | polls | others |
|---|---|---|---|---|
| data loop | 72 | 97 | 105 | 20 to pause and resume reading, 10 to wake the control loop |
| data loop of a relay | 400 to 475 | 340 to 430 | 170 to 210 | |
| control loop | 24 | 14 | 20 to 30 | 18 to wake the data loop |

So a member sends two frames per barrier, its counts and its rows, and receives two. Appends for one log node share a write. An event crosses five shuffle hops in series, and two in a mesh.


With 20 events per barrier a data loop took 1.15 ms, with 150 events 1.4 ms, and with 400 events 2.2 ms, in separate runs. So about 1.1 ms is fixed, which is 2.8 µs per event on 150 workers at 60 ms.

| share of the fixed cost | % |
|---|---|
| operators and their key groups' tasks, of which a tenth was the lookup of cold ids | 31 |
| Netty's loop, pipeline and buffers, outside the handlers | 24 |
| sending, receiving and sleeping in the kernel | 13 |
| building appends and handling their answers | 12 |
| shuffle frames | 9 |
| progress reports, epochs and standbys | 7 |

No method has 2%. The same code takes a fraction of that time in a loop, so the cost is cache misses: each wake-up finds the caches filled by other JVMs. A wake-up costs 100 to 200 µs even if it does nothing.
**The floor of this design** is two wake-ups, four socket calls and the operators' fixed part: about 0.7 ms. With the operators' 2.5 to 3 µs per event under C1, 150 workers at 60 ms cannot go below about 4.5 µs.

## Changes

| change | by itself |
|---|---|
| C1 inlines methods of up to 60 bytes, with a stack of 20 | data loop -7%; 1 ms/s more compiling at second 25 |
| a heartbeat accompanies an epoch request; an append's answer runs no quantum | control loop 5.6 to 4.6 ms/s, and 42 to 31 context switches per second. The data loop's gain was within that of the row above |
| the answers to rows stay unread until the next changelog is sent | data loop -5%, and 156 to 134 context switches per second, at 3.3 barriers per epoch |
| shuffle frames are written at once; no stream for an empty cold tier; a larger first message buffer | data loop -3%. The last member's barrier no longer waits up to 2 ms for its own next pass; that was not timed |
| a standby copy is indexed in slices of 0.5 ms | it took 10 to 14 ms at a time, for 4 s after a copy of 250K events/s had crossed its limit. In the next run, no task after the first seconds of load took 8 ms of CPU |
| relays are ranked by a hash of their addresses | at least 9 of 12 relays remain when the first of 150 members is lost. The restart was not timed |

### The compiler

CPU in ms/s of five workers at 80K events/s each, as compiler + data loop. Their compilers had taken 13 to 21 s before second 16.

| options | seconds 16 to 36 | 36 to 56 | 76 to 96 |
|---|---|---|---|
| the JVM's defaults | 161 + 230 | 71 + 261 | 22 + 265 |
| **`InlineSmallCode=1000`, `LoopUnrollLimit=0`** | 63 + 232 | 38 + 264 | 18 + 267 |
| those, and no loop predication, unswitching or peeling | 90 + 236 | 28 + 269 | 13 + 271 |
| no uncommon traps (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | 81 + 241 | 49 + 277 | 15 + 278 |
| all of them | 28 + 244 | 27 + 277 | 8 + 285 |

Lower thresholds for C2 compiled more, not sooner: 287 against 248 ms/s in another run.

### Readers

A reader took 0.95 µs more per event that it read, with C1, the relaying included. On a quiet host with 150 workers at 2M/s, the busiest data loop had 0.20 cores, while each log loop had 0.7.
So the readers are not the limit there, and the P99 of 1,242 ms in an earlier run was the disk's. By these figures twelve readers saturate at about 12M events/s.

A group of 17 members had only four readers, and so a lower limit than a mesh of 16. Cells now have several readers until the group has about twelve. That limit was computed, not measured.

**What was missed.** On 150 hosts, no row appeared in the first 2 to 5 s of a drain. Decoding had priority over a member's passes, and a reader's lead is that of twelve members. A pass now waits for at most eight slices of input.

### Standbys that only store window entries

A window copy is indexed [above 4 MiB](standby-state.md). With full 60 s windows and a kill, one run each:

| limit | 8 workers at 1M/s, quiet host: µs per event; highest one-second P99 before the kill; stall | 4 workers at 300K/s, busy host: data loop, ms/s; stall |
|---|---|---|
| **4 MiB** | 2.69; 174 ms; 406 ms | 252; 979 ms |
| 32 MiB | 2.29; 122 ms; 882 ms | 195; 1,650 ms |

The limit stays: 15% less CPU would double the stall, and still miss the goal. The P99 was measured before the copies' slices were shortened. 150 workers are below either limit.

### Collections

A young collection copies the state that has grown since the last one. Three workers at 167K events/s each, in two runs:

| young generation | pauses | median; P99, ms | collector, ms/s |
|---|---|---|---|
| 4 MiB | 872 | 2.5; 9.6 | 41 |
| 8 MiB, as before | 416, 282 | 2.9; 10.6 and 2.7; 12.7 | 24, 24 |
| 24 MiB | 124, about 100 | 4.0; 11.7 and 3.7; 10 or 17 | 10, 12 |
| **8 to 24 MiB** | about 100 | 3.7; 10 or 17 | 10 |

**Wrong guess:** a pause is proportional to the young generation. About 2 ms are fixed, so pauses are now a third as frequent and 1 ms longer. The last two rows' logs of the second run were not told apart.

While state grew, 46% of the allocated bytes were state, and 44% copies of row and changelog batches. Only pages of at least half a region would avoid the collector's copy, and every state structure assumes arrays of its own.
On workers with 7K events/s, collections took 0.8 ms/s, and the serial collector changed nothing.

## What failed

- **Wrong guess: address translation.** Collapsing the metaspace and the native heap into huge pages, with or without the class data archive, changed nothing: 44.8 against 44.6 ms/s.
- **Netty without its recycler and its access checks** gained 2%, which is the noise.
- **C1 inlining up to 100 bytes** gained no more than 60, and took five times the compile time. Even 60 filled a coordinator's code cache of 48 MiB within three minutes, which stops its compiler; `c1.jvm` now reserves 192 MiB.
- **No flush timer in the shuffle** would save about 0.4%, but a record must reach its receiver before its barrier does (`PipelinedShuffleTest`).

Only reasoned about:

| option | estimate | why not |
|---|---|---|
| window stages on a quarter of the members | a fifth less CPU on 150 workers, since the others wake once per barrier | a job with long windows would not fit their memory, and a backlog drains slower |
| sockets without Netty's pipeline | 3% | a second implementation of connections, beside that for TLS |
| shared memory between the workers of a host | 4%; a wake-up remains | the same |
| C2 for 150 workers on one host | a third less CPU in the end | 13 s of compiling in each JVM is repaid after more than ten minutes |

## The first attempt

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

### Its roofline

The two intervals give 2 ms per member and barrier. The minimum is about 12 socket calls, the relay's share included, and five wake-ups: 0.7 ms, or 1.8 cores at 60 ms.
The control loops add 0.65 cores in 36 wake-ups per worker and second. One key group per member instead of four saved 0.4 ms per barrier.

After the changes a data loop of 150 had these shares, in percent: operators 41, socket calls and sleeping 17, Netty 13, shuffle 10, log client 7, tasks 6, standbys 3, progress 2, epochs 2.

### Its changes

| change | measured by itself |
|---|---|
| the first round's relays read the input | no. The busiest loop of 150 went from 75 to 128 ms/s at 100 ms barriers, and the median from 38 to 32 |
| common ticks, 20 ms barriers under load, changelogs on the same barriers | no |
| sections by destination; fewer lambdas, streams and timers; waits reported only in a stall | together, 25 workers with C1: 1.96 to 1.39 times the operators' time outside them |
| half as many data loops in a local cluster | the third and fourth rows. [Reverted](../measurements/main-job-on-one-host.md#data-loops), since it lengthened the P99 |
| coordinators without C2 | their compilers had taken 0.12 to 0.27 cores. The steady state after many minutes was not compared |
| standbys read every 4 s instead of 2 | no |

### What failed then

- **Wrong guess:** messages and wake-ups are most of a barrier. The kernel has a sixth of a data loop. The rest is a flat profile of cold code, so fewer frames gained little.
- **Reading on the relays concentrates the work** on 13 loops, each pinned to a pair of CPUs with eight other workers. It may lengthen the first shuffle; no quiet run has compared both.
- **Less inlining does not shorten C2's work.** Four workers of one cluster had different options. Compiling took 121 ms/s by default, 123 with the log's limits, and 104 with
  `dontinline` for Netty, streams and the log client. Their loops took 176, 183 and 188 ms/s, and that with C1 only 238.

Only reasoned about: deduplication on fewer members does not fit their memory. Unix sockets or shared memory would save a part of the kernel's sixth, and no wake-up.

## Why 0.5.0 took more than 0.2.0

This is open. On a busy host 0.2.0 stretched its epochs to 19 ms while 0.5.0 stayed at 10, which would explain it. But in that pair of runs, on four workers, both took 11 µs per event.

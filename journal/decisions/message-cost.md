# What a barrier costs 150 workers on one host

**Problem.** At 1M events/s, release 0.3.0 had a higher latency than 0.2.0, and its workers took 14 µs per event. Was that a regression, and where does the time go?

Each figure is one run of about 20 s on a 32-vCPU guest that ran nothing else, without a recount. Its hypervisor sometimes withheld up to six cores; those runs are left out unless marked.

| 150 workers, 1M events/s | barrier interval | P50 | P99 | each shuffle, P50 | worker µs per event |
|---|---|---|---|---|---|
| 0.2.0 | 57 | 178 | 318 | 12, 14 | 12.9 |
| 0.3.0 | 40 | 195 | 299 | 33, 41 | 14.2 |
| 0.3.0, the guest's first run | 40 | 307 | 422 | 60, 44 | 14.0 |

So the 1,467 ms of the earlier run were steal. But there was a regression: each shuffle took three times as long, since 0.3.0 sent more barriers at the same cost. Its first ten seconds were worse too.

## Roofline

A barrier took 3.1 ms of each data loop, for 267 events, in eight wake-ups. A program that only exchanges frames takes 29 µs per message. The engine needs about 13 messages per member and barrier,
so 0.4 ms, and the operators 0.5 ms under C1 with warm caches. The floor of this design at 25 barriers a second is therefore about 3.4 µs per event, and 2.8 at 17.

| share of a data loop | % |
|---|---|
| operators, with routing | 30 |
| writing sockets; 8 of it in the kernel | 14 |
| reading sockets | 9 |
| sleeping and waking | 10 |
| copying sections of two records, at senders and relays | 8 |
| building log requests | 7 |
| allocating capturing lambdas, which under C1 is a native call | 4 |

No other item had 3%. The control loops took another 1.6 µs per event.

## Changes

| step | interval | P50 | P99 | worker µs per event |
|---|---|---|---|---|
| 0.3.0 | 40 | 195 | 299 | 14.2 |
| the four changes below, together | 40 | 140 | 179 | 12.4 |
| the same | 80 | 161 | 210 | 9.9 |
| the same, with C1 after 16 calls instead of 256 | 60 | 144 | 182 | 9.4 |

- A frame has one section per cell instead of one per member. Only the last relay decodes records.
- An event loop writes small frames from one shared buffer with one system call, and reads into another (`DirectWriter`, `SharedReceiveBuffer`).
- Changelog ranges leave with a pass instead of on a timer, and members that share a host commit less often.
- The answer to a progress probe no longer wakes the control loop.

Their separate gains were not measured. With the lower threshold, latency was steady from the fifth second of output; without it at 40 ms, from the thirteenth.
[epoch-cost.md](epoch-cost.md) had found no gain in that option, because it looked only at the steady state. The binary heartbeat came later: the control loops went from 0.77 to 0.69 cores.

## The scheduler leaves a fifth of the host idle

In overload, with about 100 runnable threads, six or seven of the 32 CPUs were still idle. We suspect that a relay's wake-ups pull its members onto one CPU, but did not trace it.
The policies took turns of 3 s within one run, with the log in memory. A cell is the mean over the turns of the P50 and of the highest one-second P99.

| workers' CPUs | niceness | 1.4M events/s, four turns | 1M events/s beside a recount, six turns |
|---|---|---|---|
| all | 10 | 263, 362 | 210, 309 |
| all | 0 | 276, 380 | |
| one | 10 | 206, 267 | |
| one | 0 | 201, 275 | 176, 271 |
| a pair | 10 | 204, 266 | 193, 299 |
| a pair | 5 | | 192, 278 |
| a pair | 0 | 214, 291 | 181, 270 |
| four | 10 | 207, 277 | |

**Choice.** `cluster start` pins each worker of a crowded host to a pair of CPUs, at a niceness of 5. Pinning gained in all four turns of the first run. The differences between nicenesses
are within the noise; 5 keeps the log ahead of the workers without starving a pinned worker beside a busy process. [epoch-cost.md](epoch-cost.md) rejected pinning, but measured only CPU time, which does not change.

## What failed

| attempt | result |
|---|---|
| time slices of 0.2 or 10 ms for workers, or 0.1 ms for log nodes | P99 376, 345 and 367 against 362, in the first run above |
| `SCHED_BATCH`, or 100 ms between barriers, at 2M events/s | P99 920 and 599, against 546 in another guest |
| the serial collector, or a young generation of 200 MiB, at 2M events/s | all runs were overloaded, with 2 cores of steal; no visible gain |
| dropping the log's page cache behind its writes, in turns of 6 s on a new guest | no visible gain, although first touches took 1.8 cores of the log's disk threads in such guests |
| one data loop per worker instead of two, on 8 workers | 3.8 instead of 4.7 µs at the same latency. Not kept: it halves the cores for a restore or a backlog |
| no barriers from a member that sends nothing in a round | a third fewer frames on 8 workers by count, but no measurable gain. Kept, since it is four lines |

## What remains

- **2M events/s does not fit.** The clients take 9 CPUs, the log 4 and the workers 11.6, and latency grows quickly above 24 busy CPUs. The operators are then over half of a data loop, and C2 would
  cost 150 times 13 s to compile them.
- **8 workers take 4.7 µs**, as before. About 1 is C2, which still compiles after 20 s, and a third of a data loop is the kernel's work for 100 barriers a second. Fewer barriers would cost latency.
- **One worker's top rate takes 1.6 µs**, of which 90% are the operators; see [operator-cpu.md](operator-cpu.md).

## Naming a stall

An overloaded job's incident named a different "steady producer" every second, because a source that is behind replays each brief hold. A steady producer is now named only while the job's commits stand still.
Otherwise the cause is the slowest step. A loop that runs a task 800 ms late also logs its thread's running time, run queue time and collection time (`StallLogger`).

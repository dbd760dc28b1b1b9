# What an epoch costs a worker

**Partly superseded** by [message-cost](message-cost.md): pinning, rejected here, was adopted.

**Problem.** With 150 workers on one 32-core host, an epoch cost each worker 6 ms of CPU whatever the rate. The host delivered 871K of 2M events/s.

Unless stated, each figure is one run of 150 workers with the log in memory, on a host that other builds also used.

## The cost is cache misses

Three quarters of the time was in user space, and the profile was flat. Encoding a request of 30 bytes with Jackson took about 60 µs. The VM has no cache counters, so this is an inference:
each wake-up finds the code and its data evicted, and costs in proportion to how much of them it touches.

Ten groups of 15 workers in one cluster had different JVM options, so that all met the same noise. CPU of the data loop after 70 s at 300K events/s:

| options | ms per second | compiler, s in all |
|---|---|---|
| C1 only, the default | 80 | 0.8 |
| the serial collector | 81 | 0.8 |
| deeper C1 inlining | 79 | 1.6 |
| Netty without its recycler and its access checks | 78 | 0.8 |
| lower compile thresholds | 79 | 0.9 |
| `AlwaysPreTouch` | 80 | 0.8 |
| no huge pages | 87 | 0.8 |
| C1 and C2 | 62 | 10.2, unfinished |
| C1 and a C2 with fewer optimizations | 67 | 5.2, unfinished |

**Wrong guess:** pinning five workers to a core, or groups to four cores, would keep their caches warm. With groups of four cores, and with `SCHED_BATCH`, the data loops still used 13 to 14.5 cores.
C2 for all 150 at 2M events/s fell so far behind at the start that the run failed.

So no option helps. The worker has to run less code, and wake less often.

## Changes

| step, at 500K events/s | data loops, cores | epoch | ms per worker and epoch | P50 | P99 |
|---|---|---|---|---|---|
| 0.1.0 | 14.2 | 60 | 5.7 | 500 | 869 |
| [cells instead of the grid](shuffle-routing.md) | 10.0 | 60 | 4.0 | 399 | 690 ¹ |
| binary formats for the messages of every epoch, standbys read every 2 s, one memory account; on 24 cores | 10.1 | 43 | 2.9 | 179 | 268 |

¹ Of the count rows; the unique rows' consumer was still draining the start's backlog.

The last row also has that day's changes to the log and the operators, so their separate gains in latency are unknown. In the profile before it, CBOR was 11% of a data loop, standby reads 11%,
and summing the memory of all key groups 5%.

## What remains

An epoch without events costs 1.4 ms in the data loop and 0.5 ms in the control loop. Reasoned about and not built:

- One thread for both loops saves two wake-ups per epoch. A long task, such as class loading at the first attempt, would then look like a dead worker.
- The log could end epochs by answering parked fetches, which saves a wake-up and 150 messages. Members without partitions and log failovers would need a second path.
- Two key groups per task instead of four halve the batches, and double the imbalance after a failure.

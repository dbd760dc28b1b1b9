# Warming up a log node

## Problem

A producer is not yet known when its first batches arrive, so whatever delays them by about 30 ms makes records late. A new node loaded classes, linked lambdas and
interpreted its code during exactly those requests. With C1 only, its loop also needs several times the CPU of C2 code, mostly in Netty's buffer accessors.

## Options

| option | outcome |
|---|---|
| a cheaper path | built; see [log-cpu.md](log-cpu.md) |
| a hidden topic on the real cluster | reasoned: it would reach the data directory, and needs the coordinator and other nodes |
| scratch nodes on loopback sockets and temporary files | reasoned: would also warm Netty, but opens ports outside the configured range and leaves files after a crash |
| **scratch nodes on an in-memory network and a disk that stores nothing** | built |

The scratch nodes run on their own thread, because loading classes on the node's loop would stall its heartbeats. They have their own buffer pool, so all of their memory is garbage afterwards.
The measurements used 600 rounds, 96,000 batches on two replicas, which took 3.3 to 3.5 s and about 1.6 s of that thread's CPU. With the longer flush interval, 400 rounds fit that time. With fewer than 4 processors the warm-up is skipped.

## Measurements

Three log nodes, no job, 500K events/s into 150 partitions for 2 s, one run each. The delay is from `send` to the append, for the first record of a batch.

| | largest delay | records in batches delayed by over 30 ms | acknowledgement P99 |
|---|---|---|---|
| without | 53 ms | 28,793 on one node | 66 ms |
| with | 21 ms | 0 | 22 ms |
| with, a second load on the same cluster | 15 ms | 0 | 14 ms |

A second run with the warm-up had a largest delay of 28 ms. Its counterpart without one is unusable, because the load generator paused for a second.

**It does not remove the late records of a cold cluster.** With a job on 8 workers at 500K events/s, one 12 s run each had 0.19% with it and 0.21% without; the log's loops used 0.68 and 0.89 cores in the first 8 s. The host is then busy with
the compilers of workers, coordinators and the recount, which is the likely cause, but that was not isolated.

## What it found

A new leader had no cache limit until its first tick, so for up to 50 ms it served reads from the disk. The scratch disk cannot read, and the first round never ended.

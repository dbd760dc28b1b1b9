# Idle jobs

## Problem

39 jobs without input kept the log nodes busy. Each source asked for a clock entry every 10 ms, and the coordinator committed each job 20 times a second.

## Decision

A barrier is a minimum over all members, so a source with a record needs the others' barriers. Relays merge barriers, and an idle partition cannot promise a future time. So someone must wake the others,
and the coordinator already has a connection to each. The log answers an idle source at its first record, and the coordinator's next request ends the other long fetches.

In simulation, with append time and barriers every 10 ms, the first row after 2 s without input took 11.9 ms on average over 60 events, with and without the idle mode. Simulated hops and syncs are short;
by reasoning, a real cluster pays two hops and a sync, unless `max_out_of_orderness` hides them.

## Measurements

39 copies of the example job with parallelism 2 on one empty topic; 4 workers, 3 log nodes and 3 coordinators with C1, all on 3 cores of an overloaded host. Each row is one cluster, and gives the range of three
8 s samples, in cores. 0.2.0 nearly filled the 3 cores and committed less often than it would have.

| | log nodes | workers | coordinators |
|---|---|---|---|
| 0.2.0 | 1.20 to 1.30 | 0.26 to 0.28 | 0.99 to 1.06 |
| 4 barriers and 2 commits a second | 0.52 to 0.63 | 0.26 to 0.29 | 0.64 to 0.67 |
| and all jobs commit at the same instants; keep-alives every 500 ms | 0.59 to 0.61 | 0.27 to 0.28 | 0.37 to 0.41 |
| and standby copies stop polling; keep-alives every 250 ms again | 0.51 to 0.55 | 0.15 to 0.16 | 0.35 to 0.38 |

The log's disk threads fell from 0.52 cores to 0.01. The rest follows the number of shards, 237 here, and not their input: in a profile, ticks and heartbeats were 40% of the event loop and assignments 20%.
Fewer shards for a small job would remove most of it.

## What went wrong

- Half as many keep-alive messages between replicas saved nothing measurable, and were reverted.
- At first a job became idle by its watermark. Its members then learned of their last records' commit 500 ms late, and in that time did not notice coordinators that were restored to an older one.
  It now becomes idle by its committed watermark.

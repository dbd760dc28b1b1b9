# Counting a worker's memory

## Problem

Each table kept its own byte count, and the data loop summed all key groups at each heartbeat, epoch and log response. Free pooled buffers were in no sum,
so a fixed reserve of 72 MiB covered them. A small heap ran out before the job was failed, until the third of those checks was added.

## Options

None was timed.

| option | why not |
|---|---|
| One counter per thread | The simulation runs all loops on one thread, and a dropped key group would have to free each of its pages |
| Throwing from the allocation that exceeds the limit | A table is then half updated, and the loop could not drop a standby copy first |
| The heap's own usage | It includes garbage, and does not say which job is the largest |
| **A tree of accounts** | Chosen |

`MemoryAccount` has a root per data loop, with the pool, and children for each job's replicas, each key group and each attempt. Closing one subtracts it at once.
An allocation that leaves more than 85% of the limit schedules the only check. The pool keeps at most 1/256 of the limit per buffer length, instead of 2 MiB.

We had blamed the pools for the small heap's failure, and were wrong: with them counted and a reserve of 48 MiB, `MemoryLimitTest` still ran out of heap. The GC log showed
67 humongous regions of 1 MiB, and 48 MB of byte arrays in all. A backlog's held records are in arrays of 512 KiB or 1 MiB, whose header made each take twice as much.
Large buffers are now 32 bytes shorter than a power of two.

The reserve is now 48 MiB. It covers the libraries, the young generation, and the buffers that a thread reuses for one batch, which are not counted. Neither are
Netty's buffers, which have their own budgets.

# Log storage: identical segments that start with a snapshot

## Problem

At 2M events/s a replica takes about 350 MB/s in 150,000 batches/s, for over a thousand partitions. `fio` manages 18,000 syncs/s in all, so a file per
partition is out. The same files must support fast startup, truncation after a failover, catch-up from any point and repair, and memory must not follow
24 h of batches.

## Options

These were reasoned about; only the chosen one was built.

| option | against it |
|---|---|
| Entries numbered by index; each replica rolls its own segments and snapshots | A second index from entry number to file offset; a snapshot transfer protocol; repair cannot copy bytes |
| Apply entries to the state only when committed | The leader needs offsets and producer sequences at the tail, so a second, speculative state with its own undo |
| **Byte positions; the leader rolls, and the first entry of a segment is a snapshot** | A truncation reloads the last segment, and a snapshot is written once per segment |

With the last one, startup, truncation and recovery from a disk error are the same code, catch-up streams from the leader's first segment, and repair
copies a byte range. A batch is indexed in the segment that *decides* it, not the one that stores it, so an index is final as soon as its segment is
committed. The price is that retention keeps the older segment that such an index points into.

Each segment has its own directory, because the disk orders mutations per directory and an index write or a deletion would otherwise sit in front of an append.
Each producer batch was its own entry at first; [log-cpu.md](log-cpu.md) says why a request now shares one.

## Measurements

`LogBenchmark`: three nodes in one process, on one disk of a shared 32-core VM, 2.3 KB batches, 8 s after a 4 s warm-up. Other work ran on the machine,
so the latencies are upper bounds. At 350 MB/s the three replicas write 1.05 GB/s, about what `fio` gets from this disk through the page cache.

| MB/s per replica | load average | produce P50 / P99 | append P50 / P99 | cores per event loop |
|---|---|---|---|---|
| 35 | 69 | 2.9 / 19 ms | 4.1 / 22 ms | 0.23 to 0.27 |
| 350 | 21 | 5.2 / 55 ms | 6.3 / 74 ms | 0.39 to 0.45 |
| 350 | 27 | 8.0 / 67 ms | 9.4 / 153 ms | 0.37 to 0.44 |

Three more runs at 350 MB/s, at load averages of 62 to 83, measured nothing. The one that printed its leader epoch had changed leader, which the load generator
does not follow. The benchmark has no readers and no Kafka endpoint. In a profile of the loops, the top items were buffer slicing and allocation.

One changelog request for 12,000 batches of 1 KB, scattered over 730 MB in the page cache, took 214 ms the first time and 41 to 69 ms after that.
Three idle nodes with four shards used 0.12 cores together in Java threads and 0.25 with the JVM's own, 20 s after the last append.

## What failed

- **The simulation missed a crash on the first real append.** `duplicate()` of a pooled Netty slice has its parent's indexes, and the simulation uses
  unpooled buffers. A follower decoded the wrong bytes. The benchmark found it; `LogOnNettyRuntimeTest` now covers pooled buffers.
- **A restart on a full disk deleted retained input** (simulation seed 675). The node took used plus free space as its capacity, and the leader trimmed to
  the smallest replica. The capacity is now stored, and a shard follows its majority. The disk's total size was rejected as capacity: on a disk that
  is mostly used by others, retention would never start.
- An append whose epoch was below that of an undecided batch in the same partition would have made the next commit throw on every replica, at every
  restart. Found by reading; the leader now refuses it before it writes.

## The tail cache in chunks

With 150 partitions and four producers, a batch has a few records, and the log's loop took two thirds of a core at 500K events/s. The cache held one buffer per entry, which was
sliced, composed and released for the disk and for each follower. Small entries are now copied into chunks of up to 256 KiB. Two clusters at 150K events/s, run at the same time
once, used 1.0 and 0.9 cores in their three loops. The guess had been a quarter; the profile is flat, and wake-ups and syncs are most of the rest.

Direct I/O was tried in a C program with 27 files that each sync 232 KiB: 551 MB/s against 648 through the page cache, on a busy host. Overwriting existing files gave 864 MB/s,
so recycling segments might gain a third. [log-disk.md](log-disk.md) continues from here.

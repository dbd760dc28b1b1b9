# The log and the disk

## Problem

Three replicas on one virtual disk write about 455 bytes per event, so 2M events/s need 900 MB/s. Eight workers fell behind for good at 1.6M events/s, although
`fio` had shown 2,280 MB/s with direct I/O.

## What limits the disk

A C program wrote 27 files, as nine shards on three nodes do, with an `fdatasync` after each write. The disk is a virtio device with one queue, under ext4 without a
journal and with `discard`. The hypervisor's other guests vary, so **each row is one run and differences under 30% mean little**.

| writes of 232 KiB for 16 to 24 s, 1,000 MB/s offered | MB/s | P99, ms | cores |
|---|---|---|---|
| page cache, new files | 977 | 21 | 1.95 |
| direct I/O, new files | 724, falling to 537 | 29 | 1.22 |
| direct I/O, overwriting those 17 GB | 877 | 20 | 1.31 |

| 700 MB/s for 3 s, new files | syncs/s | cores, page cache | cores, direct I/O |
|---|---|---|---|
| 116 KiB | 5,800 | 1.79 | 1.09 |
| 232 KiB | 2,850 | 1.08 | 0.70 |
| 464 KiB | 1,450 | 0.73 | 0.39 |

- The 2,280 MB/s hold for one file that is overwritten (2,305), not for new blocks (1,149).
- A sync of a growing file is 3.3 requests, and of an overwritten one 2.3. At 600 MB/s in nine files the P99 was 20 ms for new blocks and 4.6 ms for overwrites.
- Deleting 17 GB took 4.7 s of discards, a quarter of the time that writing them takes. Runs that deleted files had single writes of 60 to 125 ms.
- `fallocate` gained nothing: its extents are still converted at the first write.
- A sync costs about 0.25 ms of CPU, whatever its size. That led to [log-group-commit.md](log-group-commit.md).

**Wrong guess:** direct I/O would double the rate. It saves CPU, adds no bandwidth here, and would make every restore and catch-up read from the device. It was not built.
**Wrong measurement:** the first series showed 4 to 23 cores for every pattern. The threads filled their buffers with `rand()`, which takes a lock.

## Recycling segments

Retention renames a segment's file instead of deleting it, and the shard's next segment overwrites it. That avoids the discard, the block allocation, the inode update
and, while the file is still cached, the allocation of pages. The last was over half of the CPU of `writev`, because this hypervisor makes the first touch of a page slow.

| hazard | answer |
|---|---|
| a stale entry parses | It declares its position, and a file is reused only for a larger base of the same shard. After a restart the bases are unknown, so spare files are deleted |
| a record's value imitates a later entry | Each write ends with zeros. The imitation would have to start at the sector at which a power loss tears a write, between two entries, and predict its position |
| a write of part of a page makes the kernel read it | The zeros fill the page |
| a short segment holds a large file for ever | A sealed segment is truncated to its entries, which also keeps it identical on all replicas |
| a slow read returns the next segment's bytes | A read whose segment was deleted meanwhile fails |

Eight workers at 1.8M events/s, 815 to 825 MB/s, with 8 s of topic retention. The runs were not alternated, and the later code has other changes too, so recycling's own gain in a cluster is unknown.

| code | log cores | append P50 / P99, ms | steal, cores |
|---|---|---|---|
| 0.1.0 | 4.59 | 37 / 103 | 1.0 |
| recycling, flushes every 4 ms, one entry per request | 3.95 | 22 / 71 | 2.3 |
| the same with reused index arrays | 3.96 | 21 / 92 | 2.1 |

**0.1.0 held this rate too**, so the earlier limit of 600 MB/s was the hypervisor's on that day, not a property of the code. Recycling does nothing until retention first deletes, which for a
changelog is after the largest window.

The device is then near its limit. An epoch's rows and changelogs, 24 MB over three replicas at 40 ms, arrive at once, and the append's P50 is about the time to write them.
Delaying the third replica would shorten that on a shared disk, and lengthen the tail everywhere else; it was only reasoned about.

## The sustained rate

Runs at 1M events/s were good for 20 to 28 s, and then had syncs of 100 to 470 ms, in release 0.5.0 too. We first suspected the log: simultaneous flushes, segment creation, or the page cache. **It is the device.**
Nine writers with direct, synced writes of 1 MiB got 1,910 to 2,050 MB/s for the first 16 GB, and 450 to 480 MB/s from then on. Overwrites of 2 GB returned to 2,000 MB/s, as if the hypervisor had a write-back cache.

Three replicas write 450 to 465 MB/s at 1M events/s, so that is the limit of one such disk. At 650,000 events/s (327 MB/s) a run of 60 s had a P99 of 133 ms. A compact index and shared range headers
would save about 3%, by arithmetic, and were not built. [The rest](log-bytes.md) is the input and the rows.

## Direct writes, built and removed

The commit "Write followers' segments with direct I/O" bypasses the page cache for the busy input and output shards of followers, which nobody reads.

| measurement | page cache | direct |
|---|---|---|
| a C model of 27 replicas at 1M events/s: cores; P50 and P99 of two commits, ms | 0.38 to 0.40; 10 to 11 and 24 | 0.14 to 0.17; 7 and 12 to 13 |
| the same in its first two runs, on a busy host, probably into memory that had never been touched: cores; P99, ms | 1.6 to 1.9; 2,000 and 25,000 | 0.15 to 0.52; 18 to 5,800 |
| `FileDisk`, µs of CPU for a synced write of 400 KB | 460 and 560 | 360 to 400 |
| 8 workers at 1M events/s, one run each, beyond the disk's sustained rate: log µs per event; cores of the disk threads | 1.84; 0.39 | 2.01; 0.44, with all replicas direct |

So a cluster showed no gain, and a new leader would read its whole log from the device. The comparison that is missing is one below the disk's limit, and one on VMs whose memory is cold:
on 21 such log nodes at 2M events/s, the disk threads took 8 to 9 cores, or about 1 ms for each write.

## Bytes

One replica at 1M events/s, with 600 key groups and a batch per key group about every 80 to 115 ms, before one entry held a whole produce request:

| content | bytes per event |
|---|---|
| input | 40.3 |
| unique events | 39.1 |
| card counts, merchant counts | 27.4, 10.9 |
| changelogs of ids, cards, merchants | 19.9, 6.7, 3.0 |
| of all the above: Kafka batch headers; topic and partition before each batch | 4.7; 0.6 |
| index | 2.5 |
| entry headers | 1.4, now under 0.1 |

The log's own share was 3% and is 2%. It is 40 bytes per batch, so it grows with key groups per second, not with events. Variable-length index fields would save another 1%, and would need
a second index reader for old segments and a repair that keeps their format. That was not built. The rest is Kafka's record format and the job's data: only compressing count rows, or storing
unique events as references to the input, would change the total much.

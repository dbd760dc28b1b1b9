# The runtime: Netty threads, framing and the disk

All figures are from a scratch program on loopback: AMD EPYC, ext4, JDK 17, three runs after one warm-up run, on a host
with a load average of 9 on 32 cores. That load shows in the spread.

## Socket I/O on the loop, or on other threads

| server's I/O | round trip, one 100-byte frame | 100-byte frames, 256 in flight | 256 KiB frames |
|---|---|---|---|
| on the loop | 111, 111, 330 µs | 0.6 to 0.9 µs each | 2.3 to 3.1 GB/s |
| one I/O thread | 222, 235, 253 µs | 1.4 to 1.7 µs each | 2.2 to 3.5 GB/s |
| one I/O thread, TLS | | | 0.8 to 1.0 GB/s |

The two extra thread wake-ups double the cost of a small message, so workers do their own I/O. A log node moves large
frames, where the hop costs nothing measurable, and its single loop should not spend time in system calls and TLS.

## Netty's loop starves its timers

We assumed that a Netty loop alternates between tasks, timers and sockets. Its source says otherwise: it runs tasks
until the queue is empty or one second has passed. With a task that keeps resubmitting itself, a 200 µs timer fired
1,000 ms late in three of three runs. A log node whose I/O threads keep its queue non-empty would miss heartbeats just
when it is busiest. The system property for this has a floor of 100 ms, so `FairIoEventLoop` overrides the quantum with
0.5 ms. The same timer is then 183 µs late at the median and 631 µs at P99; on an idle loop the median is 166 µs.

## Framing

Reasoned about, not compared by measurement:

- `LengthFieldBasedFrameDecoder` with the merging cumulator copies every byte of a large frame, often more than once.
- Its composite cumulator does not copy, but every later access searches the components, and a checksum needs a merge.
- Allocating the declared length lets 4 bytes from a client reserve 64 MiB.

`FrameDecoder` lets the socket read straight into the frame's own buffer, which grows to at most 16 times the bytes
received. Frames up to 1 MiB typically have only their first read copied.

## Deleting files

Unlinking a synced 256 MiB file, syncing the directory and then syncing a 4 KiB write took 37, 47 and 51 ms. With a rename into
`.trash` and the unlink on another thread, the same sequence took 3.4, 4.6 and 9.4 ms. The rename also makes the
deletion of a directory atomic.

Our first comparison showed the direct unlink as the faster one, at 2 to 4 ms. It was wrong: the handle cache still had
the file open, so the kernel postponed the work until the last close. For the same reason a deletion closes the cached
handle before the other thread unlinks.

## A failed sync stays failed

Linux marks pages as clean when their write-back fails, so a second `fsync` succeeds although the data is lost. Every
later sync of that file fails until it is truncated, replaced or deleted. No test injects this fault into a real disk.

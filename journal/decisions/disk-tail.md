# Shortening the commit on a slow disk

## Problem

At 1M events/s on one host, the rows' P99 was 430 to 890 ms, over an input floor of 180 to 220. [The measurement](../measurements/disk-tail.md) shows a device that is throttled to the log's own 460 MB/s for half of the time.

**Wrong guess:** that the log's housekeeping stalls the disk. Deletions, index files, the scrubber and the small state files have directories and threads of their own, and the device had no more discards or reads in throttled seconds than in fast ones.
Only the creation of a segment was on the commit's path.

## A new segment

All replicas start a segment at the same entry, so no majority hides its cost. At 1M events/s that happens about twice a second, which is 4% of the barriers, and so within the P99.

| syncs in series for a segment's first write | before | now |
|---|---|---|
| a new file | 3: the file, its directory, the shard's directory | 1: all at the same time (`ParallelSyncs`) |
| a recycled file | 5: three directories for the move, the file, its directory again | 2: the move's syncs together, then the file |

**Built and removed:** `7ae18099` also moved a spare file during the previous segment's last write. With simulated syncs of 44 ms, that lowered the worst append from 133 to 118 ms. With the [flush gate](slow-syncs.md) it was 133 again, and its test failed.
It also let a crash leave a segment after one that was not synced, a state that 0.6.0 never wrote. So it was removed. That test is [an expected failure](../bugs/log/bug-segment-start-delay.md).

A write still ends at a segment boundary, since the loader relies on the previous segment being synced. So on a disk whose syncs outlast the flush interval, the group after a boundary waits for three syncs instead of two.

**Its own gain on a real disk is not measured.** Three alternating runs of 97c46035 and e4d52885 met an overloaded hypervisor: the vCPUs waited for 300 to 650 s in each, against 1 to 2 s in the runs above and below.
Four recounts fell behind retention. The other two were exact, with none late, and a P99 of 3,549 over 638 before and 4,563 over 1,054 after. The device was throttled to 360 MB/s at times, which is below the load, so they compare nothing.

## Overlapping syncs: built, not merged

A commit waits for the running sync and then for its own. We let a replica start up to four writes, a quarter of a sync apart, each with its own descriptor, since Linux reports a failed writeback once to each.
In a simulation with syncs of a fixed 44 ms, no append then took over 64 ms, instead of two syncs.

**Wrong guess:** that this also helps a saturated device. A C model of the 27 replicas wrote 675 MB/s to a disk that was 97 to 99% busy, on a host with 30% steal. Alternating runs of 4 s; ms until two replicas of every input and output shard have synced a barrier:

| writes in flight | syncs/s | P50 | P99 |
|---|---|---|---|
| 1 | 446, 515, 522 | 142, 119, 123 | 312, 269, 273 |
| 4 | 919, 969, 1,008 | 188, 227, 187 | 746, 414, 366 |

At 900 MB/s, beyond the device's rate, the P50s were 328, 392, 735 and 277, 328, 761. A sync passes the device's queue three times: data, inode and flush. Overlapping moves the backlog from memory into that queue, and doubles the requests.
It would suit a disk with a long latency and spare bandwidth; we had none to measure.

## Deferring the third replica: built, not merged

Commits need only two replicas of the input and the rows, which is half of the bytes. So while its disk's writes took over 10 ms, a leader deferred its own writes, as long as its followers kept up with each other.
They shared a window of 1 MiB or a 16th of the backlog, and waited for at most 750 ms. A variant also deferred the followers' changelogs. Both had the change above too.
Alternating runs of 80 s on the idle VM, without a recount; the worst topic's P99 and the floor's, in ms:

| | first round | second round |
|---|---|---|
| neither, and the former segment creation | 893 over 223 | 492 over 187 |
| the leader's writes | 411 over 164 | 439 over 157 |
| changelogs too | 531 over 148 | 418 over 148 |

The throttled seconds still had P99s of 180 to 380 ms. A throttled period lasts for 15 to 30 s, and the deferral buffers under one. From then on the deferred writes need their full rate, so by Little's law they have as many bytes in the queue as before.
In the C model, five pairs of runs had P99s of 128 and 98, 335 and 179, 268 and 133, 37 and 182, 74 and 124.
That gain does not justify a third copy that is 750 ms behind, and a slower reaction to a follower's failure.

## What stands in the way

The target was a P99 within 60 ms of the floor. A fast disk already uses about 40 of them, and the floor contains none of the output's commit, which takes 120 ms at the P90 to P99 of a throttled device.
Only fewer bytes or a faster device end the saturation. [The options for bytes](log-bytes.md) gain 7 to 13% each, and change what consumers or a restore read.

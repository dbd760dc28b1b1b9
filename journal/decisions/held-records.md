# Held records and combining

**Partly superseded** by [large-steps](large-steps.md): deduplication sorts the records of each millisecond. [event-path](event-path.md) replaced the buckets.

## Problem

Every keyed stage holds records until the watermark passes them, and then needs them in time order. Most wait for two or
three epochs. Some are a minute ahead, and after a failover all may wait for 45 s, so an epoch must not rescan them. A hot
key must not reach its owner as one record per event.

The method and its noise are described in [state-tables.md](state-tables.md). The chosen design takes 1,725 ns per event.

## Holding

`PendingRecords` keeps a sorted map of 32 ms buckets. A bucket is one pooled array with a linked list per millisecond, so a
record is copied once and never sorted. Canonical order needs (late, partition, offset) only between copies of one id in
the same millisecond, so `CanonicalCopies` compares them when a probe finds such a pair.

| option | result |
|---|---|
| Traversing the lists without first loading the bucket sequentially | 1,864 ns: each link is a cache miss |
| Buckets of 8 ms, starting at the size of the preceding one | 1,762 ns: less is loaded twice, but probe batches are smaller |
| Starting a 32 ms bucket at the size of the preceding one | 3% faster in one run and 8% slower in another; removed |
| A binary heap of records | Not measured: about 8 unpredictable comparisons per record |
| A radix heap | Not measured: all key groups redistribute a held backlog in the same epoch |

With 10% of the events spread over the next minute, an event takes 2,019 ns. The whole difference is in storing them, which
misses the bucket cache; releasing costs the same.

## Combining

`CountCombiner` sums on-time events per key and slide before the shuffle, and again at the owner before the changelog.
Without a deduplicate stage the source can combine only equal times, since it does not know where the next watermark falls.
Late events are not combined. The table is drained at 256 KiB, about 6,500 integer keys.

| option | ns per event | window records per event |
|---|---|---|
| **Always combine** | **1,720** | **1.51** (1.02 with one card at 50%) |
| No combining before the shuffle | 1,699 | 1.98 |
| No combining for the 1 ms slide, where it rarely finds a pair | 1,700 | 1.51 |

Combining pays for itself even without counting the network. Turning it off adaptively would gain 1 to 2%, and would
expose a key's owner to the first epochs of a burst, so it was not built at first. `CombiningSampler` now does it, with a
new sample in every epoch; see [operator-cpu.md](operator-cpu.md).

A wrong guess: the first combiner had a fixed index of 128 KiB "that fits the L2 cache", and was the top item of the
profile at 12%. The state tables evict it in every epoch, so its random probes went to memory. An index that is sized by
the previous round and cleared just before use took a run from 2,014 to 1,907 ns (separate JVMs at the same time).

## Sparse records

A bucket takes at least 376 bytes, and [a sparse event had one in every stage](../bugs/workers/bug-sparse-backlog-memory.md). Beyond eight, a key group now creates a bucket only while its buckets' fixed
costs are below the size of their records. Other records wait in a priority queue, at 32 bytes more than their size, until a pass reaches them. Dense input never gets there.
The source also counts a record once for each stage that it is sent to.

Charging the source for buckets was not built. All sources share a bucket if their times are equal, and none does if each partition has its own period. So a charge is either too low by the
member count, or makes the main job's backlog epochs about four times smaller at 150 members.

The failed backfill, 1.5M events at 10 per second into three stages on two workers of 512 MiB, finishes in 19 s and equals a recount (one run).

Since 0.6.0, deduplication [sorts the records of each millisecond](large-steps.md), and `CanonicalCopies` compares none.

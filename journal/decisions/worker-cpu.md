# Where a worker's microseconds go

It continues [member-cost](member-cost.md) and [operator-batches](operator-batches.md).

## Problem

At 1M events/s the workers took 2.9 µs per event on 8 workers and 7.0 on 150. The whole engine should take 2.8 and 4.8, of which the log has 1.6 and 1.9. **Both targets are missed, and the changes below gain at most a few percent.**
At 375K events/s on one loop, deduplication also stalled for 40 to 157 ms every 7 s.

## Profiles

Each column is one run of real processes on four cores of a busy host, sampled by async-profiler with kernel stacks. Figures are percent of the workers' CPU time, before the changes; the first column has the new prefetch loops.
The last column's commits were three times as frequent as on a crowded host, and its heaps had no huge pages.

| events/s per loop; members; compiler | 375K; 1; C2 | 125K; 3; C2 | 12.5K; 16; C2 | 6.7K; 26; C1 |
|---|---|---|---|---|
| µs per event | 2.3 | 3.5 | 9.6 | 11.6 |
| source | 7 | 5 | 3 | 5 |
| holding and sorting records | 10 | 7 | 4 | 5 |
| ids and their changelog | 8 | 6 | 3 | 4 |
| routing to the windows | 15 | 7 | 3 | 3 |
| window input and changelog | 6 | 3 | 3 | 3 |
| window tables | 17 | 18 | 9 | 6 |
| rows, with their checksums | 6 | 4 | 2 | 2 |
| standbys; old ids moving to the log | 0 | 13 | 6 | 5 |
| shuffle | 0 | 2 | 4 | 7 |
| log client | 3 | 4 | 7 | 9 |
| Netty and tasks | 4 | 4 | 9 | 17 |
| kernel: send, receive, sleep | 3 | 6 | 20 | 9 |
| epochs and the control loop | 2 | 3 | 6 | 16 |
| compilers | 11 | 14 | 19 | 5 |
| collector and page faults | 8 | 4 | 3 | 3 |

A loop of 16 members took 1.8 ms for a barrier with 250 events. A frame costs it about 17 µs, and it handles 30 of them.

C2 compiled for 16 s in a worker's first 22, and for 4 s in the next 47. That later work is the code that runs once for each barrier, at up to 0.3 s a method. [Less inlining](member-cost.md#what-failed-then) had not paid.

## Roofline

A C program loaded 160 random words at a time from 512 MiB of huge pages, on the same cores. Figures are ns per word.

| | batches back to back | a batch every 80 µs, as in a worker |
|---|---|---|
| one cache line, in a loop of 4 instructions | 7 to 11 | 21 to 34 |
| two adjacent lines | 13 to 24 | 25 to 40 |
| three | 16 to 32 | 32 to 44 |
| one line, in a loop of 34 instructions | 40 to 61 | 73 to 93 |
| each load depends on the previous one | 280 | |

So at a worker's pace **the first line of a page costs about 30 ns, and a further one 5**. That fits a hypervisor that maps the guest's huge pages with small ones, whose page tables leave the cache. The guest has no counters to confirm it.
The earlier rooflines used the first column, and were too low.

| part | floor, µs per event | from | measured on a quiet host |
|---|---|---|---|
| table probes | 0.2 | 5.3 pages | |
| all operators | 0.5 | those, and the columnar prototype's instructions | 0.8 in JMH |
| 16 members at 1M/s | 0.9 | and 30 frames for each 1,250 events | 2.9, of which about 0.5 is C2 |
| 150 members at 1M/s | 4.5 | [C1, and two wake-ups for each 400 events](member-cost.md#what-one-barrier-costs) | 7.0 |

The targets leave the workers 1.2 and 2.9 µs. The second is below this design's floor, and the first needs every part at its floor.

## The stalls of deduplication

**Wrong guesses:** resizes, and deoptimizations. Resizes took at most 17 ms in any 200 in a real worker. In three threads of `BenchmarkMember` at 400K events/s each, no 100 ms of 40 s took over 1.4 times the median in all three.

A pass waits behind the later round, so any lost time appears as the deduplication step. Two causes were reproduced: the collector, below, and **ids that move to the log**.
Those start when state takes half of a loop's memory, and recur with each 64 MiB of ids, which is 9 s at that rate. So they are the likely periodic cause; the original run kept no record that could prove it.

All key groups spill together, and each had a timer for its slices. So the loop ran 21 slices between two quanta of the barriers. Now `SliceQueue` runs 0.5 ms of them in each turn.

```sh
benchmarks/run --workers 1 --parallelism 1 --max-parallelism 21 --rate 250000 --partitions 4 --seconds 50 --warm-up 14 --ramp 8 --drain 2 \
  --log-nodes 1 --coordinators 1 --recount none --cluster-options='--worker-heap 1100m --log-heap 600m --data-loops 1'
```

| four busy cores for everything | P99, ms | delivered, K/s |
|---|---|---|
| a timer for each key group | 3,669, 1,152, 1,192 | 222, 248, 247 |
| one queue | 1,157, 1,326 with a profiler, 679 | 246, 247, 247 |

The last three runs alternated; the ranges overlap. **A spill at this rate still misses 250 ms.** The loop has little time left for it, compiles its code at the first one, and input waits above 65% of so small a memory limit. Those three were not separated.
The next step is to let few key groups build a run at a time, which would also divide the memory that a spill takes.

## Growth without garbage

One loop at 375K events/s had 1.4 GB of live heap after 45 s, and 3.9 GB used. Its collector paused it for 3.4 s in all, for up to 172 ms, and eight mixed collections in a row took 13 to 64 ms each.

A window segment grew by 40% at a time, and the id index by 60%. The collector copied each new array to the old generation, where it soon became garbage. So pauses copied over twice the state, and the heap reached untouched memory as much sooner.

Now a full segment only splits, and one half reuses its array. A large id table has pages of one size, and takes over each page that it has emptied.

| | before | after |
|---|---|---|
| allocated for 2M ids, of 45 MB | 106 MB | under 57 |
| allocated for 500,000 keys, of 13.5 MB | 47 MB | under 17 |
| `BenchmarkMember`, 14M events: heap; sum of pauses | 1,628 MB; 3.0 s | 1,045 MB; 2.0 s |
| bytes per card event | 16.8 to 17.5 | **17.3 to 20.7**, since a table is now 32 to 80% full |

The same real load then had 2.1 GB of used heap after 52 s, no mixed collection, and 1.1 s of pauses, of which five took 20 to 51 ms. The host was quieter in that run.

## Other changes

The builds took turns in one JVM, in `BenchmarkMember`. The host's speed varied by a factor of 2, so compare only within a row. Figures are ns per event.

| change | before | after |
|---|---|---|
| prefetch loops with only the loads, and segment sizes in the directory: all operators, C2 | 2,321, 2,386, 2,201 | 2,217, 2,293, 2,047 |
| the same with C1 | 1,736, 2,070, 2,234 | 1,668, 2,008, 2,123 |
| the router's combiner has at most 4,096 slots: deduplication at 400K and 1M events/s | 425; 438 | 413; 409 |
| a large pass prefetches its records slice by slice: deduplication at 400K and 1.5M events/s | 625; 623 | 596; 593 |
| a record's prefetch is one pass, without a bound that depends on a miss: cards with a sum; with a distinct count | 423; 679 | 410; 675 |
| `G1MixedGCCountTarget=64`: longest mixed pause of a 4 GiB heap, in ms, one run each | 14.5 | 7.8 |
| `job run` copies member names in words: the printer's share of the profile | 3.8% | 2.5% |

Reading a keyed record's short fields by their first byte was not timed by itself.

Against release 0.5.0, at 40K events/s, as the mean of one run:

| all operators | 0.5.0 | before | after |
|---|---|---|---|
| the example job | 1,251 | 1,220 | 1,175 |
| a hot card | 1,353 | 1,301 | 1,251 |
| string ids and cards | 1,232 | 1,262 | 1,243 |
| JSON | | 1,694 | 1,614 |
| sum | 1,907 | 1,921 | 1,870 |
| composite keys | 2,139 | 2,374 | 2,105 |
| minimum and maximum | 2,317 | 2,410 | **2,410** |
| distinct count | 2,615 | 3,062 | **2,851** |

Real workers gained less. On a quiet host, 8 workers at 2M events/s took 2.61 µs instead of 2.66, in the run below. Six loops at 2.4M took **1.78 instead of 1.69**, with a P99 of 680 ms instead of 224;
that run had 0.8 cores of steal, and one episode in its last 5 s, when its larger tables were near the size at which ids spill. It preceded `SliceQueue`.

A distinct count remains 9 to 10% slower. Its pairs can be subtracted, which long windows need, and for that an entry touches five pages.

## What failed

| attempt | result |
|---|---|
| loading all objects of a round's key groups, 2,500 cache lines, in one loop before its pass; 25 real workers with C1, switched every second | 58.3 ms/s against 58.6. With the log client's objects too, 59.1 |
| a direct-mapped combiner; commit 293fa522, replaced by 5901e1d0 | deduplication 508 to 469 at 400K events/s, and no gain at 62K. But two hot keys in one slot evict each other, which `WindowRouterTest` showed |
| standbys that only store window entries up to 8 MiB instead of 4; commit 74ee5751, removed by 911c49e6 | 8 workers at 2M events/s on a quiet host, one run each, with most changes above: 2.61 µs instead of 2.66. But a kill stalled the rows for 857 ms instead of 681 |
| a promotion that estimates its keys, and sizes the tables once; commit 43abafeb, removed by 911c49e6 | 80 ns per card event instead of 92, and 30 per merchant event instead of 26. A kill on busy cores stalled the rows for 661 and 452 ms, against 356 and 574 without it |
| slice-wise prefetching for small passes too | deduplication 358 to 379 |
| the same for large passes, in a loop of 25 instructions | no gain |
| adding a block's inline entries in one loop | 1,324 against 1,322 |
| the allocator's bitmaps and counters in flat arrays; record pages of 256 KiB | no gain for sums or distinct counts |
| table segments of 8 MiB, for fewer array headers | cards 427 to 386, but each split would pause the loop |
| chunks of held records sized by the previous pass | no gain |
| `UseAVX=2`, loop unrolling, no safepoints in loops, the serial collector | within 2%, in pairs of JVMs on one core |

**Wrong guess:** that a barrier's fixed cost is the chain of misses through a member's objects. Prefetching them changed nothing, which leaves code, class metadata and the first page of each data stream. Java can prefetch neither of the first two.

Only reasoned about:

| option | estimate | why not |
|---|---|---|
| a cold key's event times in its slot | 12% of the operators | a second form for hot keys, in undo, snapshots and corrections |
| expiring only the entries whose key returns | none | marking the predecessor touches as many pages as it saves |
| a key's first distinct value in its record | 5% of a distinct count | a second form in snapshots |
| a promotion that partitions its entries by segment | 30 ns instead of 80 | it cannot stop at a window end, which an undo needs |

## Other inputs

- **TLS** is the largest gap: at 300K events/s the log takes 11.9 µs instead of 4.7, and the workers 0.8 more. In a profile at 100K/s the cipher had 2.5% of the log's time. Its I/O threads, which only TLS uses, took as much as its event loops.
- **Late events** take about 2.6 times the operators' time under C1, in separate runs, and three times the log's bytes. A quarter of that time is `LateEntryIndex`. It was not changed.
- **`job run`** took 41 s of CPU time and DuckDB 38 to 47, on busy cores. Compilers and the collector have 18%, and writing the output 6%; no other method has 4%. The gap of 1.5 in elapsed time was not closed.

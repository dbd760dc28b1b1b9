# Operator CPU

## Problem

The whole worker should take 1 µs per event, so the operators should take 0.6, and a restore 50 ns per id or window entry. They took
1.5 to 2.0 µs with the source, and a restore 100 to 180 ns per id and 150 to 270 per card event, depending on the host's load.

## Method

`BenchmarkMember` (benchmarks/jmh) with 125K events/s and 16 key groups. The host had a load average of 30 to 100 on 32 cores, and one build
took from 1,070 to 1,850 ns in different JVMs. So a throwaway harness loaded each build in its own class loader, and let them take turns of 250 ms
of event time. Each cell has three rounds of 5 to 10 s of event time. Compare only within a row. Two builds with the same hot path differed by up to
5%, so smaller gains are not established unless they show in the one stage that changed.

The host has no performance counters. A tight loop of independent random loads took 14 ns per cache line there. An event touches about 11 lines
of state, so the floor of this design is about 150 ns for misses alone. Our prefetch loops reach about 30 ns per line.

## Result

One member of 8, before and after all changes: 1,386, 1,523, 1,505 ns against 1,085, 1,155, 1,163 (**23% less; the goal is missed by a factor
of 1.9**). A restore went from 104, 98, 99 to 52, 39, 33 ns per id, and from 176, 147, 148 to 112, 108, 99 per card event. Log bytes did not change.

| change | before | after | where |
|---|---|---|---|
| No reference store per record, since its G1 barrier has a fence | 1,982, 2,057, 1,876 | 1,982, 1,897, 1,856 | within the noise |
| Window entries hold a record address; segments are refilled with a bitmap | 1,982, 1,897, 1,856 | 1,710, 1,772, 1,614 | addresses: cards 703 to 563; bitmap: ids 560 to 528 |
| Prefetch indexes computed in a separate loop | 1,655, 1,628, 1,411 | 1,646, 1,636, 1,360 | within the noise |
| Rows written directly into the batch; varints and decimals by words | 1,646, 1,636, 1,360 | 1,530, 1,607, 1,308 | windows 738 to 686 |
| Keys copied as words | 1,530, 1,607, 1,308 | 1,542, 1,535, 1,321 | within the noise |
| A combiner is bypassed while samples sum nothing | 1,542, 1,535, 1,321 | 1,507, 1,488, 1,228 | ids 476 to 446, cards 475 to 449 |
| A bucket of held records starts at the last one's size | 1,507, 1,488, 1,228 | 1,500, 1,466, 1,248 | within the noise |
| Short varints in record framing; plain Avro longs skip the type switch | 1,249, 1,511, 1,437 | 1,237, 1,431, 1,368 | source 302 to 243 |
| Records up to 96 bytes copied as words | 1,237, 1,431, 1,368 | 1,227, 1,343, 1,308 | source 243 to 203 |
| An id's prefetch covers 8 more slots, not 6 | 1,466, 1,192, 1,141 | 1,433, 1,151, 1,111 | within the noise |
| Restored ids are indexed in one pass (per id) | 117, 148, 125 | 52, 41, 43 | restore only |
| One zstd context per thread | 1,869, 2,151, 2,023 | 1,303, 1,507, 1,438 | the worst gap among the workloads |
| JSON: no reference stores | 1,824, 2,089, 2,265 | 1,805, 2,045, 2,221 | source 679 to 649 |
| JSON: digits and UUIDs by words | 1,805, 2,045, 2,221 | 1,814, 1,998, 2,218 | within the noise |

## Window keys by address

[state-tables.md](state-tables.md) rejected this without measuring: "two misses per event, and numbers must outlive an undo". Both are true.
But an entry is added once and expires once per size, and each expiry used to decode, hash and probe its key. Now `KeyIndex` finds the key's record
once, and `WindowLog` stores its address in 8 bytes. A record counts the entries that refer to it, and is freed when the last one is released or
undone.

It has three costs:

- Integer cards take 21.0 bytes per event, not 19.2. String cards take 25.4, not 41.9, since a key is stored once.
- Records never move. After a burst, a key that stays active keeps its 64 KiB page. New keys take the lowest free address, so other pages empty.
- The lookup moved into `applyChangelog`, where a fetched megabyte would block the loop for about 20 ms. So beyond a backlog of 16 KiB a batch is only
  copied, and `emit` does its lookups within the work limit.

## Restoring ids

Ids within one retention of each other are distinct, so a restore needs no lookup. It appends them to the log, collects their slots, sorts those by
segment, and fills each segment once. The final pass takes about 12 ns per id in the first epoch. A copy that is loaded in the background calls
`buildIndex` after its first fetch and then indexes as it goes, so that a handover does not pay for that pass.

## What failed

| attempt | before | after |
|---|---|---|
| Prefetching the records of added entries; committed, then removed | 1,435, 1,587, 1,371 | 1,493, 1,606, 1,436; restore unchanged |
| Buckets of 16 ms | 1,237, 1,431, 1,368 | 1,275, 1,424, 1,374 |
| Segment sizes in the directory, so that a prefetch skips the header | 1,433, 1,151, 1,111 | 1,423, 1,124, 1,111; no gain at ten times the retention either |
| Loading a new bucket of held records before it is written | 1,233, 1,201, 1,118 | 1,230, 1,187, 1,099 |
| `-XX:UseAVX=2` (separate JVMs) | 1,413, 1,446, 1,072 | 1,850, 1,668, 1,593 |

Wrong guesses:

- We expected 80 ns from shorter prefetch loops, reasoning that the reorder buffer limits the overlap. The gain was about 18, so the limit is elsewhere.
- We expected the write barrier's fence to be a main cost. It was at most 3%.
- The profile blames `HeldBytes.addRecord` for about 50 ns. Removing its map update changed the source from 197 to 192 ns, so those samples belong to
  neighboring inlined code. We then suspected store misses on a new bucket, but loading it first gained nothing. The cause is unknown.

Only reasoned about:

- Dropping a record's reference when its entry expires, not when it is released, saves a miss per entry (about 35 ns). It needs a queue of records
  that an undo may still revive.
- Keeping a cold key's times in its record removes both expiry misses, but needs a second representation for hot keys, late events and undo.
- Merging an entry's time byte with its key's tag saves 2.5 of 103 log bytes per event, which does not justify a new stored format.

## Under C1

With 150 workers on one host, the JVMs use only C1, and each finds its caches cold at every wake-up. The benchmark plays that with 13K events/s, 4 key groups,
`-XX:TieredStopAtLevel=1` and the option `COLD_CACHES`. The builds alternated in one JVM every 500 ms of event time for 12 s, with no other load on their cores;
a cell has the means of the three thirds. The host's speed still varied by 50% from minute to minute, so compare only within a column.

| change | C1, cold caches | C2, 30K events/s |
|---|---|---|
| before | 1,924, 1,975, 1,866 | 1,229, 1,091, 1,130 |
| No zero counts and no long division: C1 compiles them to branches and calls | 1,794, 1,840, 1,762 | 1,228, 1,080, 1,151 |
| A unique row and a short Avro count row are each written in one method | 1,723, 1,782, 1,736 | 1,175, 1,051, 1,114 |
| The usual record header is read as one word; keys are copied by words | 1,598, 1,662, 1,615 | 1,137, 1,009, 1,124 |
| Not kept: `Unsafe` with two bounds checks instead of a `VarHandle` | 1,667, 1,721, 1,672 | 1,200, 1,040, 1,103 |
| Not kept: `Unsafe` with no bounds check | 1,513, 1,548, 1,506 | 1,163, 1,009, 1,041 |

That is 15% with C1 and 5% with C2. Later each key group kept its reference to the buffers of its thread, since `ThreadLocal.get` is a native call under C1: no gain with
4 key groups, and 2,753, 2,143, 2,185 to 2,639, 2,117, 2,097 with 32.

- We expected the accessors and the CRC to be several times slower under C1. C1 inlines a `VarHandle`, and the CRC is not among the top 48 methods of its
  profile. The whole pipeline takes only 1.4 to 1.6 times as long as with C2, so at 2M events/s the operators need about 3 cores either way.
- Larger inlining limits, in JVMs that shared a core, on three cores: `C1MaxInlineSize=70` gained 0 to 4%, and 120 gained 11 to 17% for twenty times the
  compilation time (`C1InlineStackLimit=40` in both; alone it gained nothing). That is not worth it at the start of 150 JVMs.
- With 1, 4 and 16 key groups an event took 1,652, 1,783 and 2,400 ns. So a key group costs about 15 µs per epoch for its three stages, which is 7% at the default of 4.

These gained nothing, with 125K events/s and C2 (before: 627, 772, 927) or with C1 (1,203, 1,178, 1,085), and were not kept:

| attempt, each on top of the previous one | C2 | C1 |
|---|---|---|
| Releasing each window entry right behind its expiry, while its record should still be cached | 639, 778, 935 | 1,204, 1,163, 1,074 |
| Loading the next KiB of a bucket before held records are stored in it | 649, 777, 934 | 1,231, 1,183, 1,085 |
| `System.arraycopy` for a held record | 663, 778, 948 | 1,217, 1,171, 1,080 |

With C2 about 30% of the profile is cache misses in the tables, and no other method has more than 3%. Keeping a cold key's times in its hash slot would remove
four of a card event's five misses, which we estimate at 20% of the operators. It was not built: a worker would still take well over 1 µs.

## Late events

An overloaded producer makes every event late, and a late event cost three times the CPU and nearly four times the log bytes of another, which added to the overload.
With the option `LATE`:

| change | C1, cold caches | C2 | log bytes per event |
|---|---|---|---|
| before | 6,388, 6,608, 5,714 | 2,589, 3,006, 2,502 | 388 |
| The row is written without a JSON generator, and its detail is "event_time is 12 ms late" | 4,324, 4,535, 3,917 | 1,906, 2,173, 1,831 | 314 |
| The index of late entries holds record addresses, not log positions | 3,848, 3,808, 3,557 | 1,709, 1,899, 1,612 | 314 |

The remaining 210 bytes of a row are the contract's fields, with the id in both key and value. Compression was only reasoned about: gzip is the one codec
that every client has, and it would cost more CPU than the rest of a late event.

Of the 103 bytes of an event that is on time, about 76 are output rows in Kafka's format, and 17 are its id in the changelog. So the changelog format was left as it is.

## One millisecond

A changelog batch is read by its timestamp, so one millisecond cannot be split. Above the frame limit, no log node could accept the append.
Splitting would need a sequence number in the fetch protocol and in every replica's version. With a limit of 1.8M ids per key group and millisecond,
`EpochAppender` fails the job with a remedy instead. The limit is not in the operators, because `job run` has one key group and no frames.

# From a fetched batch to a unique row

## Problem

Decoding, routing, holding and deduplication took about 1.3 of a worker's 4.0 µs per event on a busy host, and the aim was 0.45. A fixed-width prototype of
the example job showed the headroom. Alternating in one JVM, its source took 20 ns against 187, and its deduplication 76 against 316 (that includes about 60 for
routing to the windows). It has one key group, one schema, no validation, no watermark, no late events, no undo and no resizing.

## Method

`BenchmarkMember`, with 8 records in a batch, four steady producers and a member's share of 150 partitions. Two equal builds in two JVMs differed by up to 45% on the
shared host. So a throwaway harness loaded each build in its own class loader, and they took turns of 400 ms of event time; equal builds then differ by under 3%. The
host's speed varied by a factor of 2 between runs, so compare only within a row. "C2" is 125K events/s in 16 key groups, and "C1" is 13K events/s in 4 with cold caches. Each cell is
the mean of a third of a run. Phases were timed with `System.nanoTime` around each loop, since a profiler blames a cache miss on its neighbors.

## Roofline

| primitive | cost |
|---|---|
| a random cache line of a 512 MiB array, with 128 loads in flight | 33 ns |
| each adjacent line | 10 ns |
| instructions | 3 to 5 per ns, depending on the core's other thread |
| entering a short counted loop with a `VarHandle` access, under C2 | about 8 ns |

An id needs one random line, and a held record a sequential write and read. With the prototype's 300 instructions the floor is about 100 ns.

## Result

Source, deduplication and exceptions, without window stages, with full state. Rows with a star have 60K events/s.

| workload | before | after |
|---|---|---|
| standard, C2 | 586, 478, 528 | 469, 381, 424 |
| standard, C1 | 912, 729, 607 | 778, 609, 531 |
| while the state grows | 537, 577, 583 | 474, 492, 504 |
| UUID strings * | 552, 555, 538 | 452, 475, 449 |
| a registry, half of it in another version * | 744, 626, 638 | 582, 475, 476 |
| nested Avro * | 417, 323, 323 | 327, 261, 259 |
| every event late * | 835, 814, 850 | 695, 717, 754 |
| JSON | 553, 562, 925 | 522, 532, 838 |
| nested JSON * | 709, 788, 1,049 | 609, 677, 874 |
| a restore, per id, C2 | 78, 63, 62 | 76, 62, 63 |
| a restore, per id, C1 | 121, 115, 116 | 112, 111, 113 |

All of the gain is in the source, which includes storing a record. Some parts after it became slower, since long records are now read in random order and copied once more: deduplication of JSON
by 10 to 35%, deduplication while the state grows by 15%, and the exceptions stage by 35%.

**The gain is a fifth, not the half that we expected, and the floor is missed by a factor of 3 to 4.** What remains is flat:

| ns per event | source | find due records | load them | sort | copy | hash | load buckets | probe and log | changelog and row |
|---|---|---|---|---|---|---|---|---|---|
| C2 | 173 | 13 | 12 | 16 | 39 | 6 | 57 | 61 | 46 |
| C1 | 231 | 18 | 9 | 15 | 22 | 13 | 82 | 71 | 65 |

## What each change gains

| change | effect, in ns per event |
|---|---|
| One `PendingRecords` for a stage, not time buckets for each key group | source 183, 166, 170 to 154, 145, 145; deduplication, with the new index, 294, 266, 275 to 303, 283, 290. Little in sum: one write stream saves what sorting the entries costs |
| Batch headers from one copy, the watermark and decoder once per batch, plain Avro fields in one loop, no long division | C1 source 581, 529, 570 to 470, 427, 459; C2 169, 190, 211 to 162, 177, 196 |
| A third cache line in the prefetch, for the next bucket | probe 96 to 74, prefetch 55 to 62 |
| Hashing and routing in loops of their own | C2 source 124, 141, 175 to 119, 138, 172; C1 372, 314, 273 to 363, 297, 264 |
| The probe loop inside `IdTable` | probe 53 to 49 |
| An id hash without a loop for up to 24 bytes | hashing 12 to 4 |
| Loading every line of a long due record | JSON: copying 77 to 46, loading 16 to 23 |
| A restore clears each whole page before it arranges it, which loads the page sequentially | 85, 72, 70 to 76, 62, 63 per id |
| JSON: the previous record's member order, and integers converted while they are scanned | nested source 630, 641, 638 to 473, 509, 527; flat 357, 474, 448 to 343, 457, 431 |

A registry value of the job's own schema skips the transcoder. That and the direct paths for UUID strings and for integers that rules read were timed only together with the rest.

## Holding

Time buckets cost a tree node, an array and a cold write stream for each key group and 32 ms, and a bucket for each event of a sparse backfill. The new store appends to chunks,
and a barrier scans the entries of the chunks that begin before it. A counting sort with about one bucket per entry leaves little for the merge sort that follows.

- A shuffled backlog would be scanned once per pass. So a chunk is sorted after its seventh scan, and then read only at its end.
- One early record would pin a chunk. So sparse chunks are merged once a third of the memory is unused.
- A pass is limited by a sample of the times, for the whole stage. A key group with most of a stage's records can therefore have a slice of several MiB, where it had 512 KiB.

## The id index

Linear probing rebuilt each segment whenever dead slots had filled it. In a bucket of seven, a new id overwrites a dead slot, so a steady table is never rebuilt and makes no
garbage. A resize moves one page at a time, and renews the base of the positions, which replaces the sweep. Per event it is no faster than the old table: 6 to 10% of the ids
find their bucket full, and that costs what the rebuilds did. A growing table takes up to 22 bytes per id, where it took 17.

| option | result |
|---|---|
| A mask of dead slots instead of the cursor | about as fast; the cursor has fewer instructions |
| 1.3 to 2 ids per bucket | probe 96 to 62, for 56 bytes per id instead of 34 |
| Growing by 2.1 times instead of 1.6 | within the noise, for up to 7 more bytes per id |
| Moving a page's slots in strides, to avoid waiting for one control word | no gain |
| Buckets sorted by age, which need no control word | not built: an id that returns after each short retention builds a chain, and removal must shift later buckets |
| A chain through the log, with one word for each bucket | not built: absence needs the age of every entry of the chain |

## What failed

| attempt | result |
|---|---|
| Hashing inside the prefetch loop, to hide it behind the misses | 49 ns became 87: fewer loads are in flight |
| Reading released records in place, with only the ids copied; committed as "Release pending records in place", then removed | deduplication 305, 256, 294 became 356, 294, 320; no change with C1. The copy loop overlaps the misses |
| Loading a slice's records just before their use, instead of in address order | 40 ns became 51, and 69 became 86 for JSON |
| Forced inlining of `Bytes`, `Bits`, `Key` and the id classes with `CompileCommand` | under 4% with C1, nothing with C2 |
| Unrolled copies of up to 64 bytes instead of `System.arraycopy` | 3% slower |
| The JDK's zero counts in the varint decoder | 4% of the source with C2, but 9% slower with C1 |
| Keeping the source's encoded records until the next barrier | `PipelinedShuffleTest` showed that a record then waits for further input; each read now ends with a flush |

Wrong guesses:

- We took the 1.3 µs for a property of the design. The old code took 0.53 µs in one profile of a single worker at 60K events/s, so most of the difference seems to be the busy host.
- We expected a rebuild-free table to halve the probe, and one write stream to halve the holding.
- The benchmark's option `JSON` had a schema, so it timed malformed Avro records. `fillState` now fails for malformed input.

Not built: a source that decodes columns across batches. Batches have about 7 records, and the class of each record depends on the watermark after the previous batch, so only the
decoding could be columnar. By instruction counts it would save about 40 ns, for a second decoder and encoder beside those that errors, rules and JSON need.

## Release 0.5.0 against 0.2.0

Its workers took a fifth more CPU, about 1.5 µs per event. The operators explain little of that: 1,331, 1,297, 1,340 ns became 1,458, 1,398, 1,455 with C2, and 2,303, 2,306, 2,297
became 2,717, 2,667, 2,614 with C1. Half of the increase is in the source, which gained the producers' median, deferred input and several decoders; we did not time those apart.

## `job run`

10M rows of `card-velocity` as JSON Lines, alternately on three cores of the shared host, with the new window state: 16.0, 15.1 and 13.3 s with 0.5.0, and 13.7, 13.8 and 13.8 s now. DuckDB took
12.2, 11.3 and 11.6 s, and wrote its rows to memory-backed files while ours were discarded. So the gap is not closed. A quarter of the CPU time converts between JSON and Avro, a quarter is the
window state, and a seventh the compiler; the path of this entry has about a tenth.

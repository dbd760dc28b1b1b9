# Addresses, joined batches and bulk restores

Status: implemented. It continues [window-state](window-state.md) and [event-path](event-path.md).

## Problem

The operators took about 0.8 µs per event with C2 and 1.3 with C1, against 0.33 to 0.5 for a prototype of the example job. Keys with a record had become up to 49% slower than in 0.5.0.
A restore managed 13 to 16M ids a second, and a changelog batch had 140 bytes of headers.

All times are from `BenchmarkMember`, in ns per event, with the builds taking turns in one JVM. Three figures are the thirds of one run. The host's load average was over 100 on 32 cores, and its speed varied by a
factor of 3 between runs, so compare only within a row.

## Where the time is

| part of the example job, C2 | share |
|---|---|
| waiting for the cache lines of window slots and id buckets | 17% |
| the rest of the window state: decoding entries, probes, rows | 26% |
| routing to the windows, combining twice, the changelog | 18% |
| the source, with decoding | 16% |
| holding, sorting and releasing records | 10% |
| the rest of deduplication: probe, log, changelog, row | 13% |

Apart from the loads, no method has over 6%. With C1 a barrier also costs about 60 µs whatever its size, which is 30% at 130 events. That is cold code and data, with no method above 3%.

## Why the batches are not columnar throughout

The prototype is fast because one process has one key group: its columns are long, and nothing lies between them. On 150 workers a member routes 130 events of a barrier to 600 key groups, so a column would have one
element on each side of both shuffles. Within a stage the loops already run over slices of up to 256 records or entries. What remains columnar is the decoding of a batch of about 8 records. The decoder is a
quarter of the source, so halving it would gain 2% of the operators, for a second decoder. **The target of a third is not met, and the example job's operators are no faster than before.**

| experiment | result |
|---|---|
| `Unsafe` with a bounds check instead of `VarHandle` | none, with either compiler |
| `Unsafe` without it | 3 to 4% |
| C1 with `C1InlineStackLimit=40` and `C1MaxInlineSize=100` | 3,230 became 2,970, in JVMs that shared one core. [The options](member-cost.md) now raise both |
| a branch-free or direct-mapped combiner | not built: its index would depend on the previous entry's comparison, which costs about what the mispredictions do |
| no expiry probe for a key's newest entry | not built: by the cards' distribution it saves a sixth of their probes, for a wider slot and a harder undo |

## Expiry by address

An expiry probed the key's slot for the counts, and then loaded its record. A distinct count also probed a slot of 32 bytes, whose cluster often reached beyond the prefetched lines.
Now the counts are in the record, and its table has slots of 8 bytes. A pair is a record too. Adding an entry stores the addresses in a column beside its chunk, so an expiry loads only those records.
The records of keys that occur once are freed in the order of their allocation, so they are read almost sequentially. An undo stores the addresses again, and evicted and late entries still probe.

| all operators | before the regression | with it | now |
|---|---|---|---|
| sum | 1,790, 1,774, 1,738 | 1,981, 1,824, 1,912 | 1,893, 1,855, 1,769 |
| string cards | 1,439, 1,424, 1,443 | 1,539, 1,493, 1,532 | 1,454, 1,386, 1,473 |
| composite keys | 2,532, 2,636, 2,611 | 2,926, 3,001, 2,839 | 2,805, 2,825, 2,610 |
| distinct count | 2,564, 2,641, 2,336 | 3,708, 3,755, 3,223 | 3,076, 3,183, 2,706 |

**Sums and composite keys remain about 5% slower than before the regression, and a distinct count 19%.** Addresses for the keys alone gave a distinct count 5%; those of the pairs gave the rest. Each address takes 4 bytes for each
entry. The card stage with a distinct count has 81 bytes per event, against 80 and, earlier, 75.

| option | result for a distinct count |
|---|---|
| a load of 0.33 to 0.5 in the tables of 8-byte slots | 2,960 became 2,820, for 10% more memory; not kept |
| record pages of 256 KiB instead of 64, for fewer array headers | no gain |
| aggregates inside wide slots | not built: a deviation has 12 words, so it would need records too |

## Restoring ids

Storing took a third of a restore, through four calls for each id. Hashing and scattering took 40%, since the stores into cold pages were too far apart to overlap. Each is now one short loop over a batch or a page.

| per id | before | after |
|---|---|---|
| C2, 3.7M ids in a key group | 118, 90, 92 | 65, 50, 51 |
| C1, 0.8M | 117, 114, 114 | 71, 68, 67 |

That is 20M ids a second with C2 on the busy host, without the fetches and in a warm JVM. The id log is not a plain copy of the changelog: a position must give its entry's time, so the loop encodes each time again for its page.
That loop is a fifth of the restore, so a copy with a table of runs could gain at most about a tenth.

## Changelog batches

The batches that an append has for a key group are joined into one. Encoding their entries again would have cost about as much as the log saves, so the joined batch has them as runs, and joining copies. A batch no longer
has a Kafka record inside, which makes its header 13 bytes shorter, and its flags readable without a cursor.

By arithmetic, 4,000 events/s in 128 key groups make 2,000 batches a second in each stage instead of 2,970, with 127 bytes of headers instead of 140. That is 40% less. The remaining 124 bytes are the log's: the Kafka header
that it indexes, the partition, the range and the index entry. At 1M events/s the gain is under 1% of the log's bytes: of 150 per event, 123 are the input and the rows, and 18 are the ids.

## The shuffle record

A value's id of 16 bytes is left out, and put back in place before its row is written. The record has 64 bytes instead of 79. Without a network that costs time: the source and deduplication took 467, 397, 412 and then
473, 400, 427 with C2, and 868, 868, 616 and then 899, 892, 635 with C1. At 0.5 ns for a byte on a socket it returns 8 ns for each hop, so it is about neutral for the CPU. It was kept for the bandwidth and the held memory.

## Malformed records

Reusing the encoded reason and detail of an exception row took a malformed record from 982, 987, 947 to 816, 830, 804.

## Expiry in one loop

A block with only inline keys now expires in one loop of the table, without size masks. The two window stages took 567, 570, 568 and then 545, 548, 539 with C2; with C1 there was no change.
Writing the home slot's formula and the probe into that loop by hand gained nothing more.

## Growth of the id index

At 375K events/s on a loop, a cluster's deduplication step stalled for 40 to 55 ms every few seconds while the ids grew. We first saw no cause: the slowest barrier took 12.5 ms of the loop's own CPU time. But that leaves out
the collector. A resize moved a page for each 512 ids, and so allocated 800 bytes per id, and key groups with equal rates all resized together. A resize now takes four times as many ids, and small tables grow by a varying factor,
which staggers the later resizes.

| in 200 ms, at 375K events/s in 16 key groups, one run of 60 s | before | after |
|---|---|---|
| CPU ms of deduplication: median, P99 | 28, 48 | 27, 36 |
| allocated MB, with the input generator's: median, maximum | 11, 36 | 14, 20 |

The two changes were timed together. **That they end the cluster's stalls was not measured.**

## `job run`

10M rows of `card-velocity` as JSON Lines, on three shared cores. Its CPU time, 31 to 40 s, varied more between runs than any change gained, so these are shares of the profile. DuckDB took 33 s of CPU time in one run, with its output in memory-backed files.

| change | share before and after |
|---|---|
| an integer is converted while it is scanned, not parsed again | JSON to Avro: 9.2% and 6.6% |
| each field of a row keeps its last text; not kept | Avro to JSON: 9.9% and 9.7% |
| line feeds are counted in words; not kept | 1.6% and 1.1% |

The window state has 26% and the compiler 12%, and no method has over 4%. Writing count rows as JSON at once would save up to a tenth, and was not built.

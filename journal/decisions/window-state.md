# Window state: totals in slots, entries as changelog bytes

Status: keys with a record now [expire by address](operator-batches.md#expiry-by-address), and changelog batches are joined.

## Problem

The window stages were half of the operators' CPU time. Their entries held record addresses, so an event took an index slot, a record, a reference count, two expiries and a
release. The totals could not exist without the entries, which [long windows](../../docs/long-state.md) need, and a standby kept its entries in a second structure.
A columnar prototype without late events, undo, resizing or strings was three times faster than all operators.

## Roofline

On the busy 32-core VM (EPYC, 1 MiB of L2 for each core), a C loop took 17 ns for each independent random cache line, the same for an adjacent one, and 245 ns for a dependent one.
An event of the main job is 1.43 entries after combining, and an entry is added once and expires twice. At two lines for each probe that is **about 145 ns of misses**. With an estimated 150 ns
for routing, decoding and rows, the floor of this design is about 300 ns.

## Design

| part | choice | instead of |
|---|---|---|
| entries | copies of changelog batches (`WindowLog`), decoded in blocks of 256 | fixed-width entries of 12 bytes: twice the memory, and a second structure for standbys and evicted entries |
| changelog | unchanged, but for a flag that says that a batch has no late entry | a columnar format: a second reader for old data, for about 3 ns of decoding |
| counts | in the slot, after a word that is a bijection of a key of up to 8 bytes | an index and records |
| long keys, aggregates | a record whose address is in that word | wide slots: with four aggregates 333 bytes for each key, not 222 (computed) |
| distinct count | a table of pairs with counts, so it is invertible | a log of occurrences, which needs addresses in the entries |
| restore | each entry is added once, to the sizes that still count it | adding and then expiring it |
| second shuffle | one record for each key group and step | one for each entry; one for each millisecond has a single entry at 128 key groups |
| rows | one encoder that writes into the batch | separate ones for counts and rules, each with a short and a general path |

## Measurements

`BenchmarkMember`, with both builds in one JVM, taking turns of 1 s of event time. A figure is the median of 7 to 50 turns, in ns for each event, for the card stage plus the
merchant stage. Routing is not included; the section that has it did not measurably change with C2. **The host's load average was 25 to 50**, so compare only within a row.

| three runs each | before | after |
|---|---|---|
| 125K events/s, 16 key groups | 367, 363, 362 | 334, 326, 327 |
| 13K events/s, 4 key groups, C1, cold caches | 593, 607, 573 | 541, 559, 532 |
| restore | 123, 124, 123 | 109, 99, 107 |

| one run each, 60K events/s, 8 key groups | before | after | bytes for each card event |
|---|---|---|---|
| hot card | 185 + 156 | 169 + 122 | 13.9 to 11.8 |
| `every_window` | 139 + 77 | 30 + 23 | 22.9 to 18.6 |
| JSON | 569 + 283 | 544 + 220 | 21.0 to 17.4 |
| `include` | 403 + 333 | 386 + 297 | 21.0 to 17.7 |
| minimum and maximum | 710 + 398 | 760 + 392 | 80.9 to 82.9 |
| every event late | 633 + 287 | 684 + 271 | 36.2 to **48.5** |
| string cards | 471 + 218 | **606** + 184 | 25.5 to **39.5** |
| sum | 378 + 191 | **466 + 210** | 38.0 to 40.1 |
| composite keys | 507 + 516 | **647 + 593** | 55.9 to 59.8 |
| distinct count | 608 + 492 | **966 + 676** | 75.0 to 79.5 |

So the main job's windows take 10% less time, and **keys with a record take up to 50% more**: an expiry must find their slot, and a distinct count its pair too.
Two later changes reduced that. An expiry compares no key unless its segment has seen two with its hash, and it loads only the words that it changes. The card stage with strings
went from 1.52 to 1.29 times its former cost, and that with a minimum and a maximum from 1.28 to 1.07.

## What failed

- **The goal was a third of the CPU time, and it is missed.** We expected the prototype's gain from its layout. But the old layout read about as many cache lines: five record visits of one
  line cost what three probes of two lines do. The changes were measured together, not one by one, except those below.
- The first combiner avoided clearing its index with sequence numbers. The index was then cold at each barrier, and each probe was a dependent miss: 10% of the operators' profile,
  against 4% once it is cleared, and so loaded, sequentially. With that version nothing was faster than before.
- Late entries first stayed among the on-time ones for the whole window, so a late hot key took memory for each event. They have a log of their own again, and a batch without the flag is split.
- Pairs were first counted by entries. An evicted entry may be read back from another attempt that has summed differently, so they are counted by events.
- Runs are about a quarter of the size of the former records, so a pass with the same byte limit was over twice as long. The limit of a round with windows is now a quarter.
- Prefetching the line after a home slot only if that slot has another key took 366 + 148 ns instead of 302 + 126. Two rounds of loads cost more than the lines that they save.
- Prefetching 5 or 12 words after the home slot instead of 8 changed nothing.
- A load of 0.33 to 0.54 instead of 0.5 to 0.76 took 404 + 157 ns instead of 411 + 160, for 31% more memory. So slots of 16 bytes, with two counts in a word, would gain little either.
- Bypassing the combiner's index after 512 entries without a sum gained nothing.
- A slice of work could end after a few expiries between two rows. A key group that was throttled to four slices a second then missed a test's timeout.

## Not built

- A cold key's event times in its slot, which removes both expiry probes. It needs a second form for hot keys and for evicted entries.
- For resident entries of keys with a record, a column of addresses beside the log. It would restore the former cost of their expiry.
- An undo log for minimums and maximums. An undo still decodes the whole window.
- One changelog batch for each commit. The appends are already sent once for each commit, and joining their batches would divide a restore's reads by at most 2.5.

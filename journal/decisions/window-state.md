# Window state: totals in slots, entries as changelog bytes

## Problem

The window stages were half of the operators' CPU time. Their entries held record addresses, so an event took an index slot, a record, a reference count, two expiries and a
release. The totals could not exist without the entries, which [long windows](../../docs/long-state.md) need, and a standby kept its entries in a second structure.
A columnar prototype without late events, undo, resizing or strings was three times faster than all operators.

## Roofline

On the busy 32-core VM (EPYC, 1 MiB of L2 for each core), a C loop took 17 ns for each independent random cache line, the same for an adjacent one, and 245 ns for a dependent one.
An event of the main job is 1.43 entries after combining, and an entry is added once and expires twice. At two lines for each probe that is **about 145 ns of misses**. With about 150 ns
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

`BenchmarkMember`, with both builds in one JVM, taking turns of 1 s of event time. Each cell is the median of 12 to 100 turns of one run, in ns for each event, for the card stage plus the
merchant stage. Routing is not included. **The host's load average was 30 to 50**, so compare only within a row.

| load | before | after |
|---|---|---|
| standard, 125K events/s, 16 key groups | 323 + 161 | 302 + 125 |
| 13K events/s, 4 key groups, C1, cold caches | 564 + 288 | 514 + 246 |
| restore | 91 + 35 | 76 + 31 |
| hot card (this and the following: 60K events/s, 8 key groups) | 185 + 156 | 169 + 122 |
| `every_window` | 139 + 77 | 30 + 23 |
| JSON | 569 + 283 | 544 + 220 |
| `include` | 403 + 333 | 386 + 297 |
| **string cards** | 389 + 184 | **509** + 151 |
| **sum** | 396 + 203 | **527 + 239** |
| **minimum and maximum** | 658 + 380 | **841 + 411** |
| **composite keys** | 624 + 625 | **867 + 741** |
| **distinct count** | 841 + 695 | **1,485 + 949** |
| **every event late** | 738 + 337 | **858** + 340 |

Keys with a record have become slower, since an expiry must find their slot and then their record.

## What failed

- **The goal was a third of the CPU time, and it is missed.** We expected the prototype's gain from its layout. But the old layout read about as many cache lines: five record visits of one
  line cost what three probes of two lines do. The changes were measured together, not one by one, except those below.
- The first combiner avoided clearing its index with sequence numbers. The index was then cold at each barrier, and each probe was a dependent miss: 10% of the operators' profile,
  against 4% once it is cleared, and so loaded, sequentially. With that version nothing was faster than before.
- Late entries first stayed among the on-time ones for the whole window, so a late hot key took memory for each event. They have a log of their own again, and a batch without the flag is split.
- Pairs were first counted by entries. An evicted entry may be read back from another attempt that has summed differently, so they are counted by events.
- Runs are about a quarter of the size of the former records, so a pass with the same byte limit was over twice as long. The limit of a round with windows is now a quarter.
- Prefetching the line after a home slot only if that slot has another key took 366 + 148 ns instead of 302 + 126. Two rounds of loads cost more than the lines that they save.

## Not built

- Two counts in one word, until a key group has 2^31 events in a window. Slots of 16 bytes would allow a load of 0.45 in the same memory, and an estimated 50 ns less.
- A cold key's event times in its slot, which removes both expiry probes. It needs a second form for hot keys and for evicted entries.
- An undo log for minimums and maximums. An undo still decodes the whole window.
- One changelog batch for each commit. The appends are already sent once for each commit; joining their batches would save a restore at most 2.5 of its reads.

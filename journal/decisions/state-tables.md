# State tables

**Partly superseded** by [operator-cpu](operator-cpu.md): `CountTable` and the restore of ids were replaced.

[operator-cpu.md](operator-cpu.md) later replaced `CountTable` and the restore of ids; this entry describes the first design.

## Problem

At 2M events/s the job retains 600M ids and about 120M entries per window stage, spread over key groups of 0 to 5M ids.
The tables must take at most 40 bytes per id and 24 per window entry, never pause, produce little garbage, undo a few
epochs in place, and be rebuilt from a changelog. The CPU goal for deduplication and two window stages was 0.45 µs per
event.

## Design

Both stages keep their entries (time, value, key) in an `EntryLog`: pooled pages in time order, encoded as in the
changelog. Expiry frees pages at the head, and an undo truncates the tail. Both index it with a `SegmentedHashTable`,
which deletes nothing: a segment of at most 256 KiB drops its dead slots when it fills, and is resized or split then.

- `IdSet` stores 29 hash bits and a 35-bit log position in each slot. A slot dies when the head passes it, so expiry
  costs no probe.
- `CountTable` stores the key and 64-bit counts in the slot, with one table for each key length in words. The counts are
  a function of the log and the window end, so a rewind runs the same cursors with the opposite sign. There is no undo log.

These options were only reasoned about, not measured:

| option | why not |
|---|---|
| One array that doubles | Rehashing 5M ids is a pause of about 100 ms, in all key groups at the same time |
| Deleting each id when it expires | A second hash and cache miss per id |
| One table per time slice | A new id, the usual case, probes every slice |
| Window entries that refer to a key number | Smaller for long keys, but two misses per event, and numbers must outlive an undo |
| 32-bit counts | One key at 1M events/s overflows them in a window of 36 minutes |
| A new slot for each return of an id | A hot id with a short retention builds a long chain of equal hashes |

## Measurements

A throwaway driver plays one member of 8: 250K events/s of the standard load, 32 key groups, 25 ms epochs, 60 s of
retention and full 60 s windows. It times the thread's CPU for routing, holding, deduplication, both window stages and
encoding all rows and changelogs, but not for input decoding or the network. The host is a 2.7 GHz AMD EPYC VM with
OpenJDK 17, G1 and huge pages. **It was shared, with a load average of 15 to 100 on 32 cores.** Separate runs of one build
differed by a factor of 2, so the variants take turns in one JVM, 500 ms of event time each. Each row is one run of 2.5M
events; differences under 5% changed sign between runs.

| variant | ns per event |
|---|---|
| **chosen** | **1,725** (1,343 in the least disturbed run) |
| no prefetching of slots | 2,470 |
| segments of 64 KiB: four times as many array headers miss the cache | 1,866 |
| first version: 64 KiB segments, a fixed 128 KiB combiner index, a fixed rebuild threshold | 2,322 |

Of the 1,725 ns, routing and holding take 252, deduplication with its rows and both combiners 568, the card stage 634, the
merchant stage 258 and releasing 13.

| load | ns per event | bytes per id | bytes per card entry, keys included |
|---|---|---|---|
| standard | 1,720 | 34.5 | 18.7 |
| 19-byte string cards | 1,940 | 34.5 | **41.6** |
| one card with 50% | 1,509 | 34.5 | 13.0 |
| one merchant with 60% | 1,637 | 34.5 | 18.7 |
| one id with 50% | 1,133 | 35.0 | 13.1 |
| one member of 150: 14K events/s, 4 key groups, 5 min of retention | 1,549 | 33.4 | 20.2 |

- A restore takes 160 to 200 ns per id and 250 to 270 ns per window entry. In the same minute a presized table without
  expiry took 58 ns per id.
- An idle epoch takes about 200 ns per key group for all stages together.
- Long after the tables stop growing, the operators allocate under 3 bytes per event. In the first 15 s they allocate 35
  to 60, since most segments are resized once more.

## What failed

- **The CPU goal is missed by a factor of 3 to 4, and a restore is not in tens of ns.** We guessed that cache misses would
  dominate. With a twenty-fifth of the state the cost was only 12% lower. The profile is flat: slot prefetching takes about
  15%, probing 7%, array copies 6%, and nothing else over 3%. The estimate counted the probes, and not that each event is
  encoded or decoded about twenty times. The next gain must come from fewer passes, such as appending a window's
  changelog batch to its log without decoding it, or writing a row without the second lookup of its key.
- Copying short keys as one long instead of calling `System.arraycopy` gained under 1%, and was removed.
- Prefetching one cache line per probe instead of two gained nothing, and neither did `-XX:UseAVX=2`.
- The parallel collector, no loop safepoints, no loop unrolling and higher inlining limits gained nothing: over three
  runs each, their medians were 1,815 to 1,902 ns against 1,744 with the defaults.
- Each segment's rebuild threshold now varies from 68% to 80%, because equal thresholds make all segments fill in the
  same epochs. The mean cost did not change. The slowest epoch during growth fell from 22 to 18 ms in one run, which is
  within the noise.

## Tests

`ContractPropertiesTest` compares all rows with a naive model under random arrival order, epoch cuts, emission lag, undo
and restore. It caught each of six faults that were put in on purpose: an exclusive retention bound, an undo that forgets
an id's previous copy, a canonical order without the late flag, a rewind that skips late entries, combining across a
watermark, and a history start that is off by 1 ms.

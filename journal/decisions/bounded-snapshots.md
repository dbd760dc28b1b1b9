# Bounded snapshots, read-ahead and replays

## Problem

Seven reproductions and one expected failure showed a spilled window exceeding a frame, the memory limit or its estimate (G45, G46, G50 to G52, G56, G59, and one late event).
Each had a buffer whose size followed the state: a chunk, the queue of chunks, the entries that were read back, or those of a replay.

## Options

Only the chosen ones were built.

| question | option | verdict |
|---|---|---|
| writing a snapshot | pause, await the commit, then encode and append | every snapshot would delay its rows by a commit and its appends |
| | **encode into a reserved buffer, and wait only when it is full** | one that fits pauses as before. Reservations are in bytes, so many small key groups still overlap |
| a key whose queue exceeds a frame | skip the snapshot | such a stage would always replay its window |
| | **repeat the key with parts of its queue** | loading sets the counts and inserts the elements by time, so it is idempotent and accepts any order, also in 0.6.0 |
| expired entries without a commit | stop reading until a commit | the expiry would advance by one share for each commit |
| | **free them, and refuse an undo over them** | no wait, so no deadlock. A restart within that epoch restores the key group instead of undoing it |
| a long slide | count a slide for each size in the estimate | six times the memory for five sizes |
| | sum the entries that are read back by key | no gain for averages of different values, or for new keys |
| | **expire the slide in parts** | the totals belong to no horizon meanwhile, so lookups, snapshots and undos exclude that state. The reads move to the slide's end, where its rows wait for them |
| a replay | keep only the entries that expire during it | that is the whole window again if the lateness is as long |
| | **the live state's eviction, fed from the key's entries** | a busy key's edges are read twice more |
| snapshots that are nearly as large as the changelog | only correct the estimate | 6.5 times the space of the changelog in G59, for a restore that reads a third as much |
| | write them only within the former estimate | needs a changelog of 32 times the snapshot, so restores would read up to 8 times as much as now |
| | **none unless the window's changelog is 8 times as large** | a restore reads at most 8 times the snapshot's size, where it read up to 6. The age trigger costs at most twice the changelog |
| knowing that size | sample some keys | one long queue in the sample could stop snapshots for good |
| | write one | a restore that loads it cannot know the earlier changelog, and would write snapshots for a whole window |
| | **encode one without appending it** | at first, and then at most once in each window |

## Measurements

The reproductions ran on real processes, once each, before snapshots could be skipped.

| bug | before | after |
|---|---|---|
| G45, G46 | chunks of 99 and 70 MB, and no more rows | no oversized frame and no restart in 3M and 1.9M events |
| G50 | `OutOfMemoryError` after 23 s | 118 MiB of state after 121 s |
| G51 | a crash after 512,000 events | all 864,000 |
| G52, G56 | `FAILED` at 80 MiB | running |
| G59, with skipped snapshots | 330 to 350 MiB in the log, for an estimate of 77 | 52 MiB, for 51 |

The longer pause of a large snapshot, and the wait at the end of a long slide, were not timed.

Runs, filters and snapshots have no version. `SnapshotFormatTest` and `ColdIdsTest` pin their bytes, and pass on the classes of 0.6.0 too.
Those classes also loaded a new snapshot of 17 chunks with split queues, in random order, and then wrote the same 59,400 rows.

## Wrong guesses

- The first design took chunks in any order to rule out split queues. They only rule out a continuation that depends on the previous chunk.
- A replay's horizon starts one slide before its first row, but its input starts at the first row's window. Reading back from the horizon subtracted entries that were never added. `CorrectionPropertiesTest` showed it.
- Skipping snapshots makes the reproductions of G45 to G51 pass for another reason. They ran before that change too, and the tests of the writer add a hot key, which makes a snapshot worthwhile.

# Steps that exceed the memory limit

**Problem.** A step was indivisible twice. Its records were released together, so [the late records of one hold](../bugs/workers/bug-K28-late-records-of-one-hold.md) had to fit into memory.
And its changelog entries were one batch, [limited to half a frame](../bugs/workers/bug-K29-state-of-one-millisecond.md). [Architecture](../../docs/architecture.md#large-steps) has the result.

## Dividing the records

A replay must continue after any row that an attempt with another parallelism or memory limit has written. So the rows of one time need one order, of which every division gives prefixes.
The former order, by bytes, is known only once all rows are.

| order of the parts | outcome |
|---|---|
| hash of the id | not built. Each part reads all deferred input of the time again, which is quadratic. All copies of one id are in one part, so 4 MB of one id would still fail. A unique row has no key, so a cut could not find its hash |
| one key group at a time | not built. It needs no new position, but gains only a member's key group count |
| spilling to the workers' disks | not built. Workers have no data directory, and the rows would need an external sort too |
| canonical order: late, partition, offset | **kept.** The input is read once more, or twice if the time has both on-time and late records. The first copy of an id is the canonical one, so no part depends on a later one |

The costs of the canonical order:

- Partitions take turns, so one source pushes at a time.
- Deduplication and the exceptions sort the records of every millisecond. A threshold would have saved that, with a second order for small times and a rule that both sides must share.
  The sort replaced the comparison of copies with equal times, and one sequence replaced partition and offset, which saves 4 bytes per shuffled event.
- A position that 0.5.0 has left within a time counts rows by bytes. New counts start at 2^30, and a writer that meets a lower one collects that time's rows and sorts them, as 0.5.0 did.

Three things that the first design lacked, all found by reading:

- Commits pace the sources, and none happens within a step. A member without input has sent its next barrier long ago, so it cannot slow the others. Hence the acknowledgement round.
- The stall detector would have restarted a step that takes over 3 s. Acknowledgements and accepted parts now count as progress.
- Every source pushes its first records ahead. Sorting and copying them at each barrier would cost the member count times the input, so they move to the [priority queue](held-records.md#sparse-records) once.

A sample per 4 KiB with its own sequence would have multiplied the histogram's entries in a dense backlog. The samples of a millisecond share one entry until it has an eighth of the budget.

## Dividing the changelog

| option | outcome |
|---|---|
| a canonical form of a step, and positions within it | not built. It needs a sort of all entries and a complete summation, which overflowing sums make stage-specific |
| parts numbered by attempt | not built. It could pipeline parts, but depends on attempt numbers that never go back |
| byte fragments of one large batch | not built. Writer, cutter and reader would each hold the step several times, outside any account |
| parts that are ordinary batches; each attempt writes the whole step | **kept.** The position's count is a compare-and-set, so the log did not change, apart from reads by offset |

One part is in flight per key group, and an interrupted step is written again. `ChangelogPartsTest` found that a slice of a part had lost its flag.

## Measurements

Two workers, one log node and the Python client on 3 cores of a busy host; one run each. A tenth of the events repeat an id with another value. Each worker was killed once while rows of one time were being written.
Unique rows, counts and exceptions equalled a recount.

| input | heap | 0.5.0, without kills | now |
|---|---|---|---|
| backfill of 900,000 events of 470 bytes at two times | 256 MiB | 45% of the unique rows after 100 s | finished in 15 s |
| 500,000 late events of 670 bytes in one hold | 256 MiB | no exception row after 100 s | caught up in 17 s |
| backfill of 400,000 ids of 241 bytes at one time, in two key groups: 44 MB for each changelog | 1,500 MiB | `FAILED` | finished in 18 s |

Without kills, 600,000 events of 3 KB at one time, five times the two memory limits together, finished in 27 s without a restart.

The main job, on an otherwise idle 32-core host, alternately without and with the canonical order and the priority queue:

| | without | with |
|---|---|---|
| `runBarrier` at `eventsPerMs=125` and `keyGroupCount=16`, ns per event | 1,063, 858, 792 | 842, 812, 924 |
| its deduplication, which has the sort | 370, 301, 282 | 295, 286, 321 |
| CPU of 4 workers in 10 s at 500,000 events/s, s | 33.2, 27.2, 28.2 | 29.8, 27.4, 28.8 |

No difference is visible, but one below about 5% would not be.

## What remains

- Window stages and changelogs take a step whole. That is proportional to the state that the step adds, at several times its size.
- The count rows of one key group and window end are [still collected and sorted](../bugs/workers/bug-F82-rows-of-one-time.md).
- Corrections of the late records are not part of this change.

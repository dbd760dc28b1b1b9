# Corrections

## Problem

A late record got an exception row, but nobody learnt which rows it had made wrong. Eleven known issues were records that the watermark could not
foresee, and a paused producer looks like an idle one, so no further rule could end them. A row cannot be prompt, final and exact at once. The rows
therefore stay as they are, and corrections make them exact afterwards. [Architecture](../../docs/architecture.md#corrections) describes the result.

## Where the old entries come from

| option | result |
|---|---|
| keep the entries of `max_lateness` in the window state | rejected by arithmetic: six times the entries, about 4.8 GB more for each stage of the main job, also without a late record |
| subtract from and add to the emitted rows | rejected: it needs the rows, which `having` omits, and a maximum or a distinct count cannot be derived from them |
| **read the changelog when a record is late** | built. It costs disk for a longer changelog, and a scan of a whole key group for each round with a late record |

## How the rows are computed

A second implementation of windows, aggregates and `having` would have had to agree with the first in every detail. Instead each late key is replayed twice
through `WindowKeyGroup`, and the rows are compared as bytes. One replay yields the current values without reading any row or earlier correction: with
the earlier rounds' late events at their event times, its rows before the round are those rounds' result, and its rows within the round are the first rows.

Corrections depend on the window package only through that class's `DeferredState` interface, and through the changelog's entry format (`Increments`, `TupleLayout`, `CountCombiner`).

- A late entry stored its lateness from the start of the event's slide. `max_lateness` must give the same verdict as the exception row, so the entry now has the exact lateness,
  and the window rounds it. Old entries remain valid. A flag in the entry was the first idea. But a rebuild would set it by the current `max_lateness`, and then assume corrections that
  were never written. So `max_lateness` is a function of the effective time, which is 0 before an upgrade.
- With `include`, the replay drops the included fields. One correction applies to all rows of its identity, and without those fields a hot key's late events can be summed.

## One topic, several writers

The key groups of different stages have different owners, and a fill is another job. But a partition had one row position.

| option | result |
|---|---|
| a partition for each stage and key group | rejected: an update that adds a stage would add partitions, and 32 stages exceed 4,096 |
| a corrections stage that owns each partition, and reads all changelogs | rejected: it needs a shuffle edge and a changelog of its own, and could correct a fill's rows only after the takeover |
| **a row position for each stage in a partition** | built: one byte in a range, and a map in the shard's state |

All corrections of a round have one row time, and rows of one time used to be sorted in memory for a cut. By arithmetic, a round of an `every_window` stage with 3,000 late keys and
600 window ends has 300 MB, which would fail the job. So corrections are computed in a fixed order that does not depend on the memory budget, and their position is an index in that order.

A first draft sealed each range at the next round's position. That can be a whole slide beyond the watermark, and a fence would have made the job run up to it. A range now ends at its last correction.

## The length of a round

The design had 1 s, rounded up to a multiple of the slide. An hourly tumbling window would then be corrected an hour after its late record. The rounding is needed only
where a late event causes a row of its own, which its round may have to delete: with `on_event` and a size above the slide. All other stages have rounds of 1 s.
In the remaining ones, a record that is too late for every window still waits for the end of the slide. Ending that needs a second visit of each late entry, and was not built.

## Checks

`CorrectionPropertiesTest` compares each round with a naive recount, under random budgets, slices and restarts. It passed at its first run, so four faults were inserted:
later rounds' events in a replay, a history scan that ends early, a shorter scan after a restart, and a run that repeats its keys. Three failed the test, and the last did not terminate.

## Measurements

These precede [the cache and the edges](correction-cost.md).

The example job with 2 workers, 1 log node, 32 key groups for each stage and `max_out_of_orderness: 200ms`, under `gangway load` at 40,000 events/s. After 65 s a librdkafka producer added
1,000 events/s that were 10 s old, a fifth of them for the hot merchant. So every key group read 70 s of changelog in every round. A librdkafka consumer read 2 of the 32 partitions.
**Nodes and clients shared 4 cores of a busy VM, and used about 3.3 of them.** Each line is one run; the cells are the ranges over its periods of 5 s, in ms.

| | period | row P50 | row P99 | late record's row to its deletion, P50 | the same, maximum | worker cores | log cores |
|---|---|---|---|---|---|---|---|
| 0.5.0 | late producer | 223 to 225 | 240 to 304 | | | 0.6 to 0.9 | 0.7 to 0.8 |
| first version | before it | 221 to 223 | 233 to 245 | | | 0.6 to 0.8 | 0.7 to 0.8 |
| | its first 20 s | 249 to 319 | 330 to 535 | 1,122 to 2,298 | 2,032 to 4,062 | 1.5 to 2.2 | 0.8 to 1.1 |
| | the next 25 s | 241 to 251 | 283 to 309 | 795 to 1,157 | 1,644 to 2,102 | 1.2 | 1.0 to 1.2 |

Up to 1 s of that delay is the wait for the end of the round.

With 10,000 and 250 events/s the cores had some idle time. One worker was killed after 35 s of the late producer, which left all 64 key groups to one member.
`gangway verify` checked the first of these runs: rows plus 125,409 corrections equalled the plain recount.

| runs of a member at once | row P99 before the late producer | with it, for 30 s | row to deletion, P50 | maximum | maximum 5 to 15 s after the kill |
|---|---|---|---|---|---|
| 2 | 234 to 235 | 266 to 385 | 664 to 881 | 1,569 | 2,590 |
| **4**, while other work shared the cores | 252 to 303 | 378 to 1,060 | 574 to 1,300 | 2,534 | 1,693 |
| **4**, likewise | 255 to 281 | 290 to 483 | 644 to 875 | 1,673 | 2,077 |

With two runs, the single member missed 2 s at 0.6 cores, so it was waiting for its reads. I chose four for that case. Their effect on the rows is not separated from that of the other work.
[The measurements](../measurements/up-to-0.5.0.md#corrections) have the cost without late records, which includes the release's other changes.

- **A late trickle doubles the workers' CPU while it lasts**, because each second rereads 70 s. A round that takes longer than 1 s shares its reads with the next, so the cost does not grow further.
- **The first late records cost about 20 CPU-seconds of compilation** on the two workers, against 3 in 0.5.0. One worker's log showed over 50 deoptimized methods, and no compilation above 0.6 s.
  I expected corrections in the warm-up to remove that. They did not: 17 CPU-seconds, and the same latency, in one run. It was not kept, since it would also put their branches into the profile of the main path.
- A slice now ends the loop's quantum, and the log reads the batches of one append with one system call instead of one each. Together with the warm-up, the log took 0.9 to 1.0 cores instead of 1.0 to 1.2. The row latency on these cores did not improve.
- Most of a scan's cost is probably per batch: one had about 12 entries here. One changelog batch per commit would reduce it, and was not built.

# Reset points for the watermark

**Problem.** A read-back assumed that the watermark depends on 135 s of input. Steadiness, backlogs and suspended holds remember for any time, so two readers gave one record
different effective times. A stage that was taken over then lost events, and a rebuild repeated ids ([G1 to G4](../bugs/job-updates/bug-G1-read-back-forgets-producers.md)).

**Invariant.** Neither the decision at a reset point nor the state after it depends on earlier batches. A reader relies on its watermark only after such a point, and otherwise reports the read-back as ambiguous.
So the hold rules may remember what they like, and a mistake in the rule that skips a reset costs late records or a longer read, but never agreement.

## No design is free

Take two histories whose last minutes are equal: a producer with gaps that neither earn nor cost credit. In one it was steady an hour ago, in the other never. The rules of 0.6.0 hold for its next pause in
only one of them, and a reader without that hour cannot tell which. So any exact design treats both as unsteady (late records), both as steady (latency), or reads further back (time, and no answer after retention).

| design | result |
|---|---|
| a longer read-back | only rarer |
| detect that the state has not converged, and read further | every producer with `linger.ms` above 50 is undecided for ever, so each update would read the whole topic, and get a `Coverage` line. Not built. It remains the fallback, and the rule for input of 0.6.0 |
| a job's stored checkpoints or decisions | exact for its stages and rebuilds, but nothing serves `start_from` or `latest`. Not built |
| reset points, with credit for the gaps in which records wait | chosen: undecided producers that linger count as steady, and the others as unsteady |

## Late records

`ProducerHistory`, 300 seeds of 10 minutes, default timeouts. One or two producers change between six phases of up to 400 s, and pause for up to 1.8 s every 20 s. "With faults" has one every 40 s,
a third of them outages. The lag is the mean of append time minus watermark, without faults.

| rules | late of 22.6M | with faults, of 22.3M | lag | exact |
|---|---|---|---|---|
| 0.6.0 | 212,087 | 448,162 | 551 ms | no |
| resets, credit for waiting gaps up to 200 ms | 255,017 | 559,185 | 545 ms | yes |
| **resets, also for gaps within `max_out_of_orderness`** | **135,382** | **265,141** | 565 ms | yes |
| resets, for any gap up to 2 s | 135,199 | 233,807 | 565 ms | yes |
| the chosen credit without resets | 66,514 | 156,408 | 571 ms | no |

The last variant with resets was rejected because one producer with `linger.ms=1000` would delay every row by a second, whatever the job's `max_out_of_orderness`.

| phase, without faults | 0.6.0 | now |
|---|---|---|
| a batch every 10 ms | 5,154 | 5,121 |
| every 10 to 80 ms | 15,395 | 1,954 |
| every 100 ms | 36,971 | 2,316 |
| every 300 ms | 70,235 | 1,585 |
| every 10 ms, to one of two partitions, below 2 MiB | 76,251 | 119,668 |

With faults, the first phase has 2,915 instead of 2,600. On histories of only the first and third phase, the resets make no record late (`ReadBackPropertyTest`).

**Costs.**

- A producer that was steady, and then sends in a way that would not make it so, loses its hold after 24 to 48 s. That is the last row, and gaps above both 200 ms and `max_out_of_orderness`.
- Rows wait for a lingering producer's next batch, by at most the larger of those two, and up to `producer_timeout` when it stops without closing.
- Each batch is observed twice, and a checkpoint has each producer twice. `DecodingBenchmark` (`STANDARD`, three alternating runs on a busy machine) took 141, 127 and 124 ns per event, against 112, 106 and 115.

## Agreement

900 readers at random offsets, with random timeouts and a former `max_out_of_orderness`, restores, and in a third of them all earlier entries deleted.

| rules | differ after 135 s or its equivalent | pass their check in time | differ after it |
|---|---|---|---|
| 0.6.0, half with faults | 99 | none | |
| resets | | 844 | 0 |
| resets, with faults | | 735 | 0 |

A quarter of the jobs with resets were upgraded within the history. A reader that misses its reset point reads all input only if a later record is behind `max_out_of_orderness`, or if it reaches its start without one.

## What the first design got wrong

- **One watermark for both states.** The rules ask whether a record is late, so a state that is classified by the reported watermark inherits the past through it. Each state has its own (`BatchSummary.addMirror`).
- **The largest value so far.** Between batches it depends on the read clocks that a reader happens to fetch. The replaced state's value is kept without that limit.
- **Asking the active state for old holds.** Its holds depend on earlier resets. `FaultHistory` is a function of the reports alone.
- **A hold begins at the shard's previous entry.** An idle shard without a job stores only its leader's pauses, so each 30 ms pause prevented all resets since the previous one, and a new job read all input.
  The hold of a delay now begins at most 5 s before that delay.
- **A candidate needs 2 s to find a steady producer.** A lingering one takes 7 s, so a long fault early in a period lost its hold: 8,210 late records instead of 229 in 40 seeds. It is 12 s now.

## Input from before the finalization

An upgraded job keeps the rules of 0.6.0 for that input, and has no reset point in it. Its read-back there never passes the check. So an added stage, a rebuild or a successor reads all retained input: it is exact if
nothing is deleted, and has a `Coverage` line otherwise. That needs no new format, and acts as soon as a worker of this release reads a partition. A job that is submitted afterwards has reset points in all input.

A job that 0.6.0 started with `start_from` may itself differ from a reader of all input. So it gets the line too, once a stage or a rebuild has read all input (`InputRange.hasUncheckedStart`).
The metadata does not show the same of a job whose state 0.6.0 has rebuilt, after it has been rebuilt again ([second-rebuild](../bugs/job-updates/bug-second-rebuild.md)).

## Deleted input

The check counts from the first retained record. If that is too late for a second read, a failure gives the job a `Coverage` line, and no commit passes it before. Retention deletes fault reports with
their segments, so the check also lets the longest hold of an unread report pass. That counts from the end of the deleted segments, if it follows the read-back's beginning
([deleted-fault-report](../bugs/job-updates/bug-deleted-fault-report.md)). The check cannot see the start of a lack of space that has lasted longer than the retention.

## `latest`

| option | result |
|---|---|
| raise the watermark to the start for later records | each gets an exception, but the rows differ from those of a job that ran all along |
| let `job submit` wait until the watermark has reached the start | exact, but it waits for the hold and the whole read-back. Used until the finalization |
| start earlier by the longest hold | a backlog and a bridge have none |
| the sources report a record that precedes the start, and the job starts again there | chosen. Without such a record nothing restarts |

A reader needs no report, since its writer's watermark is in the metadata.

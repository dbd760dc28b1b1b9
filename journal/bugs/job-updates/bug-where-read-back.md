# where-read-back: a changed `where` stalls its topic, and can delay the job's others (open)

**Found** by `benchmarks/rule-update`, and the read of all input by the [promise check](../../measurements/promise-check-0.6.0.md).

**How it shows.** A changed `where` stalled its topic for 4.7 s at 500K events/s. If any id was resent with a new event time, it reads all retained input again, and holds `committed_watermark` meanwhile. So it does after a long outage at the read-back's beginning, or with a producer whose records are all late.

**Cause.** The stage is computed again from its [read-back](../../../docs/semantics.md#first-rows), by a bootstrap that shares the job's data loops.

**Test.** None for that stall, since the simulation does not model the time that computation takes.

## With small data loops, the whole job falls behind

**Found** by `tools/promise-check/run --seed 2 rolling-upgrade` at `c52ceb45` ([A60](../tests/bug-a60-a68-weakened-tests.md)). It has 10 MiB for each data loop, one partition, and 1,500 events/s of 367 bytes.
Its update changed `where` and an aggregate. The figures are from the `CommitEpoch` changes in that run's metadata log.

**How it shows.** Nothing hung. Apart from a pause of two log nodes, the job and its bootstrap advanced at constant rates for the 70 s until the check stopped the cluster:

| | input per epoch of 51 ms | of real time | events/s | after 70 s |
|---|---|---|---|---|
| the bootstrap | 179 ms | 3.5 | 5,300 | had read 221 s of input, and was 185 s behind the job |
| the job, with its unchanged stages | 28 ms | **0.55** | 860 | was 35 s behind the clock, on **all** topics |

At those rates the bootstrap reaches the job after about 130 s, and the job is then about a minute behind. The run's previous update was taken over after 98 s, 23 s behind the clock, and delayed results for 115 s, across a rolling restart.
A copy of the stopped cluster, without producers, finished the read-back and was `ON TIME` about 2 minutes after its start. Its rows were not recounted.

**Cause.** `BarrierPacer` lets a source release at most `MemberBudget.computeLeadBytes` beyond the committed epoch, and a commit returns that credit three epochs later. That caps the rate, however idle the CPUs are.
In a flight recording of the copy, the source sent a barrier for 20 ms of input about once an epoch, and all members had finished it within 30 ms. The limit is a sixteenth of the loop's memory, here 640 KiB.
Two fixes of memory failures lowered the cap since 0.6.0, so **this is a regression**:

- `de17c5b3` divides the limit among the jobs of a loop. A bootstrap counts as one, so each has 320 KiB.
- `5cb6c212` (`HeldRecordSize`) counts each repeated field as up to 256 bytes. The job's task spec has the changed stage three times: two former definitions, and the new one that only the bootstrap runs.
  That gives seven repeated fields, and about 2,350 bytes for a record instead of 383. The bootstrap counts about 440.

320 KiB in 153 ms are 910 such records/s for the job, and 4,900 for the bootstrap, within 10% of the measured rates.

| a copy of the stopped cluster, with | the job, in ms of input per epoch | the bootstrap |
|---|---|---|
| no change | 20 | 179 |
| four times the heap | 79 | 694 |
| both commits' accounting undone | 100 | 404 |

The job needs 51 to keep up. Each row is one run on six CPUs of a saturated host, and gives the second half of the last attempt that read the backlog. Cold JVMs were slower at first, and the job's figures probably include a lack of CPU.
By the same formula, the cap grows with the loop's memory up to 32 MiB of lead, or about 90,000 such records/s for each source. That was not measured.

**Test.** `ReadBackRateTest` is an expected failure with a limit of 2 MiB: 10 s after an update, 1,136 events at 350 events/s lack their unique row. With 16 MiB, or with both commits' accounting undone, 184 do.
Release 0.6.0 itself was not run.

**Wrong guesses.** The pause of the log nodes cost only its 4 s. `job status` named holds for producers and `second_shuffle`, which suggested reads of spilled ids. It does not name the lead limit.

**Not fixed.** The limit bounds the undo history, so raising it risks the memory failures that those commits ended. Even with both undone, this read-back would take about 54 s of the check's 60.
Untested options: request the next epoch at once while a source waits for the lead limit; count only running stages in `HeldRecordSize`, which would make a record about 1,500 bytes here; count the real size of its projections.

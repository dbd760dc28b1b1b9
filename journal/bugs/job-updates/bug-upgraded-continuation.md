# upgraded-continuation: a backfill that 0.6.0 had continued kept losing rows after the upgrade

**Found by** a model, while it fixed [G8](bug-G8-continued-backfill-loses-rows.md).

**Cause.** A job that passed the end of its rows before the repair's fence would mix the corrections of both limits. So `ContinuationRepair` needed an end that was over 5 minutes ahead.

**Fix.** The repair begins a switch, whose fence shows whether a partition has passed the end, and replaces the end of that switch.

| attempt | outcome |
|---|---|
| let the switch wait for the end, and repair in a separate step | a waiting job has already committed the end, so its switch ends at once |
| `835cd308`: the fix, with the former check for a missing suspension | seeds 4 and 8 of `eventsWithinTheDisorderAreCountedInEveryReader` had uncorrected records, and `f2e0ce77` removed it |

**A second bug** caused that failure. The check looked for the exact pair of former values that a continuation stores. Before cluster version 8 a continued reader merges its writers' jumps into that pair.
The repair took such a job of this release for one of 0.6.0, and overwrote the jumps. The lead of 5 minutes had only made that rarer.
A job now lacks its suspension only if no former `max_lateness` ends after its rows, and those end after its submission, where this release always stores one.

**What remains.**

| case | why no repair is possible |
|---|---|
| retention has deleted the input | the changelogs of 0.6.0 lack the windows that the corrections need |
| the job has passed the end | its exceptions say `not corrected`, and the position of that round of corrections is written |
| a lagging bridge, with rows that end before the submission | the checkpoint lacks the bridge's progress; see [continuation-bounds](bug-continuation-bounds.md) |
| a deferred update is pending, and the watermark is behind the clock | lookups may have answered up to its switch; see [deferred-update-blocks-repair](bug-deferred-update-blocks-repair.md) |

**Tests.** `ContinuationRecountTest.continuationOfAnEarlierReleaseCountsPromptEvents` upgrades 16, 10 and 3 s before the end. `continuedReaderKeepsTheSuspensionOfItsWriterBeforeTheFinalization` has the second bug.
`continuationOfAnEarlierReleaseWithDeletedInputCountsPromptEvents` is the expected failure.

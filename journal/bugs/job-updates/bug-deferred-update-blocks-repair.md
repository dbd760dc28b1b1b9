# deferred-update-blocks-repair: a deferred update kept the upgrade from repairing a continued backfill

**Found by** a model that tested the fix of [upgraded-continuation](bug-upgraded-continuation.md) on real processes.

**Symptom.** On 0.6.0 a continued backfill got a lookup and then an update of a stage's `where`, while it waited for the end of its rows.
The cluster was upgraded over 20 s before that end. 8,094 of 11,713 and 8,452 of 12,924 events were never corrected, as in 0.6.0.

**Cause.** Release 0.6.0 defers such a switch to 5 s beyond the end of the rows, so it is pending for the whole wait. `ContinuationRepair` skipped a job with a pending switch.
When the switch ended, the job had passed the end.

**Fix.** If the job needs the repair and its committed watermark is ahead of the clock, `planEarlierSwitch` gives the switch a new fence, as a second update does.
This release defers no switch beyond the clock, so it ends at the end of the rows, and the usual repair follows.

| option | outcome |
|---|---|
| repair both definitions of the pending switch | not built: it still needs a new fence, and adds a rebuild during a switch |
| a new fence for every deferred switch of a job that needs the repair | not built: if the clock is past a held watermark, the switch is deferred again, and the job would restart without end |
| a new fence only while the committed watermark is ahead of the clock | chosen |

**What remains.** By the code, a switch that this release defers too still blocks the repair: the clock has passed the end of the rows, and a lagging bridge holds the watermark there. No test covers that.
The changelog's upgrade step excludes it, since it asks for the upgrade before that end.

**Test.** `ContinuationRecountTest.continuationOfAnEarlierReleaseWithADeferredUpdateCountsPromptEvents`. Both cases have `not corrected` exceptions without the fix.

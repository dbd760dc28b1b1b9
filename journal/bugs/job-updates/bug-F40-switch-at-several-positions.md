# F40 (K17): partitions switched at different positions

Model testers found it. After a second change of `sizes` during a fill, or a change in a `FAILED` job, rows of one `window_end` had two definitions.

**Cause.** The update deleted the fill wherever its partitions were, and a failed job switched at its committed watermark.

**Fix.** As for [F37](bug-F37-removed-stage-loses-rows.md), the switch waits for the removed stage, now also in a fill and in a failed job. A later stage
in the same topic begins at the switch. Waiting for a long fill would stall every other stage, so the switch is deferred (`Fence.DEFERRED`): the job runs its
previous definition until the fill has reached the time of the update, and is then fenced again.

**Tests.** `PendingRowsTest.resizeDuringAFillSwitchesAtOneWatermarkAndStallsNoOtherStage` and `updateOfAFailedJobSwitchesAtOneWatermark`.

**Cost.** Such an update takes effect late, and the job then stalls for what remains of the fill's lag. An update that also changes the schema stalls for
the whole fill. A failed job must run its previous definition up to the switch, so removing a stage does not replace more memory.

**Remaining.** Removing the stage is the documented remedy for a fill that has failed, so such a fill is not awaited. Its partitions end where it failed.

**Superseded in 0.6.0.** No switch waits for a bootstrap any more: the stage stays in the definition as a [former stage](../../decisions/stage-definitions.md). The tests remain.

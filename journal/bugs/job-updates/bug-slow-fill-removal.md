# Removing a stage with a slow fill stalled the other stages

A model tester found it. After the removal of a stage that ran slower than real time, the other stages had no row for over 60 s.

**Cause.** The fix of [F40](bug-F40-switch-at-several-positions.md) deferred the switch until the fill had reached the time of the update. The second fence then
ended at the current watermark, and the whole job waited for the fill to reach that too.

**Fix.** The first fence gives the fill an end watermark of its own. The removed stage ends there in all partitions, a resized one continues there, and the
second fence does not move it. Another update replaces that end, because it may remove a further stage of the fill. The end is stored in the fill's
otherwise unused fence, so the stored format is unchanged.

**Tests.** `PendingRowsTest.removalOfAFillThatIsSlowerThanItsInputStallsNoOtherStage`. `secondRemovalDuringAFillKeepsTheRowsUpToItsOwnTime` and
`stageThatSharesTheFillOfARemovedOneHasAllRows` guard the rows.

**Superseded in 0.6.0.** No switch waits for a bootstrap any more: the stage stays in the definition as a [former stage](../../decisions/stage-definitions.md). The tests remain.

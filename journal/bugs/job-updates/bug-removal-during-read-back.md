# A stage that was removed during its read-back lost its last rows

A model tester found it on real processes. After a change of `sizes` and a removal 1.5 s later, every row between the two updates was missing.

**Cause.** An update deletes a fill that has no rows yet, and the switch waits only for a fill that exists.

**Fix.** When the fence is confirmed, a removed stage that owes rows and has no fill gets one of its own, which ends at the fence's watermark (`Fills.listDueStages`).

**Cost.** Such a removal takes effect only after the stage's read-back, which begins again. The other stages continue, but a stage that is added meanwhile waits.

**Test.** `PendingRowsTest.stageThatIsRemovedDuringItsReadBackWritesItsRowsUpToTheSwitch`.

A stage that waits for another fill had [the same loss](bug-queued-stage-removal.md).

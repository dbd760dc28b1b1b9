# F38 (K1): a second update restarted a fill whose input was deleted

Model testers found it. 86,240 of 114,752 rows of a stage that was added again were missing for good. The simulation had shown it first, and its check had been
changed to excuse the gap.

**Cause.** Each update of the stages, the schema or a duration deleted the fill, which had pinned only the input after its checkpoints.

**Fix.** A fill that may have rows is never replaced. It keeps its commit, and takes the new settings at the job's switch, as its parent does
(`Fills.updateFill`). The fence's end watermark covers the fill's commit. A stage that is added meanwhile waits for the next fill. The simulation again
requires every row.

**Rejected.** Pinning a fill's input from its first read would keep a whole read-back for as long as the fill runs, and would fix neither
[F39](bug-F39-refill-deleted-changelog.md) nor [F40](bug-F40-switch-at-several-positions.md).

**Test.** `PendingRowsTest.secondUpdateKeepsTheFillAfterItsInputIsDeleted`.

**Cost.** A stage that is added during a fill starts after that fill.

# second-successor-starts-too-early: a later loss moved the overlap back to the first job's end

**Found by** a model tester. An old output segment of a suspended job was lost, and 70 s later the end of its input. The second overlap began 90 s before that loss, in deleted input, so consumers would have dropped 5,670 of 8,825 intact unique rows.

**Cause.** A loss also checks each predecessor, whose rows may count lost records. It took their intact watermark from the samples, and no sample has a job's last watermark.
A successor that had started at that watermark seemed 190 ms too late, so its own successor started at the last sample.

**Fix.** If any later successor has a sample with rows from before the loss, the job had ended by then, and all its complete rows are intact (`Successors.hasEndedBefore`).
A last sample at the succession was rejected: stored jobs would lack it.

**Test.** `SuccessorTest.laterLossDoesNotMoveTheOverlapBackToAPredecessorsEnd`.

# A fill delayed the readers of its job's other outputs

A model tester suspected it from the code. In the simulation, such a reader stayed as far behind as the fill.

**Cause.** In an idle partition, a reader follows the writer's `committed_watermark`, which waits for the fill.

**Fix.** A reader follows the watermark of the writer's own stages (`Metadata.findReadableWatermark`). No job can read a topic during its fill.

**Test.** `PendingRowsTest.slowFillDelaysNoReaderOfAnotherOutput`. Its first version passed without the fix, because every partition had rows.

# G26: a reader's successor undercounted, and the printed overlap was false

- **Found by** a model tester. Consumers would have dropped 7,562 intact unique rows.
- **Cause:** the writer's start moved back into deleted input, and the reader saw no deletion in its own topic.
- **Fix:** the start moves back only as far as the writer is exact, and the reader's range derives from the writer's. The reader's rows are then named by `Coverage`, not repaired from the old topic. See [read-ranges](../../decisions/read-ranges.md).
- **What a fix needs:** the reader's state at its start, from another source than the writer's input: its old input topic, or its predecessor's changelogs. Either gives one attempt two sets of topics to pin and restore. Not built.
- **Test:** `ReadRangeTest.suspendedReaderGetsTheRowsThatItHasNotCounted`, `RandomRangesTest`. `ReadRangeTest.successorOfAReaderCountsTheRowsOfItsOldInputTopic` is the expected failure for the undercount.

**Why the successor's own input cannot suffice.** Take two runs that differ only in one record that retention has deleted from the writer's input, and that lies in the reader's window.
The writer's successor reads the same input in both, so its new topic is the same, but the reader's right counts differ. So any fix reads a second source.
A `Deployment` has one input topic, and a checkpoint, a pin and a read range each describe offsets of that topic. Starting the reader's successor from the old changelogs needs no second input,
but they end at the old commit, which may be far from the start, and may count lost records. Copying the old rows into the new topic needs a new kind of task, and changes the overlap that consumers rely on. Each is a new design.

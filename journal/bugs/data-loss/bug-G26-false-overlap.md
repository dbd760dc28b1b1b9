# G26: a reader's successor undercounted, and the printed overlap was false

- **Found by** a model tester. Consumers would have dropped 7,562 intact unique rows.
- **Cause:** the writer's start moved back into deleted input, and the reader saw no deletion in its own topic.
- **Fix:** the start moves back only as far as the writer is exact, and the reader's range derives from the writer's. The reader's rows are then named by `Coverage`, not repaired from the old topic. See [read-ranges](../../decisions/read-ranges.md).
- **What a fix needs:** the reader's state at its start, from another source than the writer's input: its old input topic, or its predecessor's changelogs. Either gives one attempt two sets of topics to pin and restore. Not built.
- **Test:** `ReadRangeTest.suspendedReaderGetsTheRowsThatItHasNotCounted`, `RandomRangesTest`. `ReadRangeTest.successorOfAReaderCountsTheRowsOfItsOldInputTopic` is the expected failure for the undercount.

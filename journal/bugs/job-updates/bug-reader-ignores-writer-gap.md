# A reader answered zeros over its writer's gap

- **Found by** a model tester, after `job update --discard-state`. The reader had no `Coverage` line, and the writer's line ended with the gap.
- **Cause:** the writer's gap derived only from the input that its job had lacked. A stage that starts late skips rows in a job that lacks nothing.
- **Fix:** `RowGap` derives the gaps from the ranges of a topic's definitions, so it also finds those of stored jobs. The reader's range and the writer's status both use it.
  A new topic has no earlier definition, so its stage stores the start that the update had asked for. Before cluster version 8, such a gap is known only until it has passed.
- **Test:** `DiscardedStateTest.readerLacksTheRowsThatItsWriterHasSkipped`; `RandomRangesTest` checks that a line names each skipped row at the end.

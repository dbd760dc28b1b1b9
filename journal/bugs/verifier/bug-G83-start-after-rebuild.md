# G83: a rebuild moved the start of a topic's definition

- **Found by** a model tester. No definition covered the 550 earlier rows.
- **Cause:** the status showed the stage's `historyStart`.
- **Fix:** it shows the start of the corrections, which a rebuild keeps. Since retention can raise that, a rebuild also stores it in `Stage.formerRows`. See [read-ranges](../../decisions/read-ranges.md).
- **Test:** `ReadRangeTest.rebuildsKeepTheStartOfEachDefinitionAndTheIncompleteRows`, `RandomRangesTest`.

# G28: a successor lacked the corrections of a released stage

- **Found by** a model tester. 376 rows stayed wrong.
- **Cause:** it got only the stages that still existed.
- **Fix:** it builds them from the former definitions. `Coverage` names the rows of one that is no longer stored, or whose field is gone. See [read-ranges](../../decisions/read-ranges.md).
- **Test:** `ReadRangeTest.successorCorrectsTheRowsOfAReleasedStage`.

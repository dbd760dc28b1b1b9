# A stage that was added to a suspended job skipped more rows than the plan said

- **Found by** a model tester. The undo of a removal printed a gap of 20 s and left one of 49 to 86 s, while the status said "being computed".
- **Cause:** only the bootstrap's first commit decided that the stage starts empty, at a new switch. After `job resume`, the job had read its backlog before that switch stopped it.
- **Fix:** `DiscardedState.limitStarts` decides in the update itself, from the deletions that the leaders have reported. They are a lower bound, so they skip no row that has its input. The plan and the status read that decision.
  In a job that lags, a bootstrap continues although retention has deleted up to 5 s more before the pin.
- **Same kind:** a replacement began at the first row of the stage that it replaced. So a 4 s window after a 600 s one without input had no row for 600 s. `JobDefinitions.describeRemovedStage` now records the switch at the latest.
- **What remains:** if the input's leaders do not report during the update, or a bootstrap still writes the topic, the bootstrap decides as before, and a job that lags can skip more than the plan says.
  If the stage gets a bootstrap, the status has the lower bound until its first commit. That can be up to 5 s early; seed 1 of the test is the expected failure.
- **Not done:** a removed stage pins no input, so a late undo still has a gap of up to one window. The `Coverage` line of a gap ends when the watermark passes it.
- **Test:** `DiscardedStateTest.undoInASuspendedJobSkipsOnlyTheRowsThatThePlanAndTheStatusName` and `replacementDoesNotInheritTheGapOfALongerWindow`.

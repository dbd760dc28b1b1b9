# A stage that was added to a suspended job skipped more rows than the plan said

- **Found by** a model tester. The undo of a removal printed a gap of 20 s and left one of 49 to 86 s, while the status said "being computed".
- **Cause:** only the bootstrap's first commit decided that the stage starts empty, at a new switch. After `job resume`, the job had read its backlog before that switch stopped it.
- **Fix:** `DiscardedState.limitStarts` decides in the update itself, from the deletions that the leaders have reported. They are a lower bound, so they skip no row that has its input. The plan and the status read that decision.
  In a job that lags, a bootstrap continues although retention has deleted up to 5 s more before the pin.
- **Same kind:** a replacement began at the first row of the stage that it replaced. So a 4 s window after a 600 s one without input had no row for 600 s. `JobDefinitions.describeRemovedStage` now records the switch at the latest.
- **Without reports (suspended-undo):** if the input's leaders did not report, the bootstrap decided as before. In the test it skipped 75 s instead of 10. An update that adds a stage whose input may be deleted is now `UNAVAILABLE` until they report, and the client retries.
- **While a bootstrap still writes the topic (suspended-undo):** the next bootstrap decides. It chose an empty start from the committed watermark, and the job could pass the planned start before its fence.
  In the test it skipped 826 s. That decision now only begins a switch, and `StageBootstraps.abandonLateBootstrap` compares the two starts at the switch's watermark.
  Nine scripted runs of a suspended job in the full simulation did not show it: the former stage's pin kept enough input. `JobLifecycleTest.laggingJobThatCatchesUpDuringAnUpdateSkipsNoWindowWhoseInputIsRetained` moves the watermark of fake workers at each 5 ms of the update instead.
- **Not done:** a removed stage pins no input, so a late undo still has a gap of up to one window. The `Coverage` line of a gap ends when the watermark passes it.
- **Test:** `DiscardedStateTest.undoInASuspendedJobSkipsOnlyTheRowsThatThePlanAndTheStatusName`, `undoWhileTheInputDoesNotReportSkipsOnlyTheRowsThatThePlanNames` and `replacementDoesNotInheritTheGapOfALongerWindow`.

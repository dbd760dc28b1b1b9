# A stage that was added to a suspended job pinned no input

A model tester found it. After `job suspend`, a change of `sizes` and the topic's retention, 20 to 63 of 75 window ends had no row.

**Cause.** Only a fill pinned the read-back, and a job without tasks has none.

**Fix.** A job pins all retained input while it has a stage that waits for its fill (`RetentionPins`).

**Test.** `PendingRowsTest.updateOfASuspendedJobPinsTheInputOfItsAddedStage`.

**Cost.** Retention deletes none of that topic's records until the job runs again.

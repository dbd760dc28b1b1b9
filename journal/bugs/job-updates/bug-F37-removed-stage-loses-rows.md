# F37: removing a stage that lags dropped its last rows

Model testers found it. After a burst, `job update` removed a lagging stage: 27,739 of 74,272 rows were missing, and `committed_watermark` passed them.

**Cause.** The switch waited for a removed stage's emit positions for only 3 s, and not at all in a job that did not run. A suspension that timed out
also ended a pending update.

**Fix.** A change of the definition stays pending until the end watermark is committed and no removed stage has a position below it
(`SwitchSupervisor`). Only a stop has a timeout. A suspension keeps the update's switch for `job resume`.

**Test.** `PendingRowsTest.removedStageThatLagsWritesItsRowsUpToTheSwitch`.

**Cost.** The job's other stages stall until the removed one has written its lagging rows.

**What failed.** The test first seemed to show a deadlock. The simulation's `WorkThrottle` refused work and never woke the member, which has no further
barrier at its end watermark. The throttle now schedules a retry; the engine's own limiter never refuses.

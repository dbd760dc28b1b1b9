# The status of a suspended job named the first row of an added stage too early

- **Found by** `DiscardedStateTest`, whose seed 1 lacked rows after the time in the `Coverage` line.
- **Cause:** the update stores a start from the deletions that the log has reported. Retention deletes more until the log has the pin, and only the bootstrap finds that, after `job resume`.
- **Fix:** until the bootstrap has started, the status takes the newest reports, which are exact once the log has the pin. The plan stays an estimate that allows 5 s for this.
- **Test:** `DiscardedStateTest.undoInASuspendedJobSkipsOnlyTheRowsThatThePlanAndTheStatusName`.

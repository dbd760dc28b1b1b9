# A rebuild of state erased the `Coverage` line "rows may differ"

- **Found by** a model tester. The status had no line, and 4 unique rows differed from those of a job that ran all along.
- **Cause:** the line derived from `JobDefinition.readBack`, which each new start resets.
- **Fix:** a rebuild and the continuation of a backfill store it in `formerRowsMayDiffer`. That belongs to the job, since an update can remove any window stage. A reader's line derives from its writer's.
- **What remains:** a rebuild before `cluster finalize-upgrade` still erases the line, because version 7 has no field for it. Keeping `readBack` instead would turn off the check of the new start.
- **Test:** `CompleteRowsTest.rebuildAndUpdateKeepTheLineThatRowsMayDiffer`.

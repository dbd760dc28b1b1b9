# A6: an export of an old topic did not name the successor

- **Found** in the design of [successors](../../decisions/successors.md).
- **Fix:** it lists the topics every 5 s, and prints the next successor's name. A job's status would need a coordinator. It does not exit, since the old topic may still get rows.
- **Test:** `BridgeErrorsTest.runningExportNamesTheSuccessorOfItsSource`.

# update-without-log-time: a schema update is dated by the coordinator while the log is down (open)

- **Found by** a tester. With the coordinator 20 s ahead and an update during the log's restart, 143 of 200 later records were `malformed`.
- **Cause:** `JobOperations.updateJob` falls back to the wall clock. So does the continuation of a backfill, which was not run.
- **Not fixed**, and no fix was tried: `UNAVAILABLE` would have to spare the updates that need no time, and the refusals.
- **Test:** `SchemaRegistryTest.updateWithoutLogNodesAppliesToLaterRecords`, an expected failure with a control.

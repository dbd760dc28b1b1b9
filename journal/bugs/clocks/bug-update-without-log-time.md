# update-without-log-time: a schema update was dated by the coordinator while the log was down

- **Found by** a tester. With the coordinator 20 s ahead and an update during the log's restart, 143 of 200 later records were `malformed`.
- **Cause:** `JobOperations.updateJob` fell back to the wall clock.
- **Fix:** an update that stores an append time answers `UNAVAILABLE` without a log time, and the client retries. The check comes last, so refusals and other updates do not wait.
- **Not changed:** the continuation of a backfill has the same fallback, but waits for a majority of live log nodes. Only a backfill without stored event times uses that time. No run has shown an error there.
- **Test:** `SchemaRegistryTest.updateWithoutLogNodesAppliesToLaterRecords`. Its log node now returns while the update waits, as in the tester's run.

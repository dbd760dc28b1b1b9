# continuation-without-log-time: the continuation of a backfill was dated by the coordinator while the log was down

- **Found by** reading the code after update-without-log-time, and reproduced in the simulator. With the coordinator 60 s behind, a resent lost event was counted again instead of `expired`.
- **Cause:** if the backfill's highest event time is unknown, the time of the continuation bounds it. That time fell back to the wall clock.
- **Fix:** such a continuation answers `UNAVAILABLE` without a log time, and the client retries.
- **Test:** `ContinuedBackfillLossTest.continuationWithoutLogNodesExpiresACopyOfALostEvent`.

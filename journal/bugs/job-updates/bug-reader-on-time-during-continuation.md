# A reader was ON TIME while a continued backfill gave it no row

- **Found by** a model tester. The reader got 0 rows in 15 s, with no warning, and that lasts for up to the writer's largest window.
- **Cause:** `TimelinessReader` recognized the wait only by the job's own start. The reader's watermark is ahead of the clock, so its lag was 0.
- **Fix:** the check follows the chain of live writers. The reader is `DELAYED`, and the cause names the writer and the time.
- **Rejected:** `ContinuationLimits.findLastJumpEndMs`, which has no jump for a reader whose event time is `window_end`.
- **Test:** `JobUpgradeTest.continuationIsDelayedUntilTheLastWindowOfItsBackfillEnds`.

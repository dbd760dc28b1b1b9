# backfill-update-silences-live-stage: a stage that was updated at the end of a backfill had no live rows

- **Found by** a tester. After the continuation, a resized, added or re-added stage had 0 rows, and an identical stage about 500.
- **Cause:** a backfill with lagging stages commits `Watermarks.MAX`, so the update switched there. The continuation only raised a stage's start.
- **Same mistake:** an update of `deduplicate.retention` at that watermark prevented the suspension of the expiry (F41), so new events had no unique row.
- **Fix:** the continuation moves such a switch to the end of the backfill's rows. A retention that starts after the backfill's last event starts after the suspension.
  Until the continuation, the `Coverage` line says that the stage gets no row.
- **Rejected:** computing the new stage's first windows from the read-back. `rows_after_ms` would then omit the stage, and `verify` would expect its rows for the backfill too.
- **Repair, since 0.6.0:** in a job that an earlier release has continued in this state, a fill computes the stage from the continuation on (`ContinuationRepair`, `JobUpgradeTest`).
- **Test:** `UpdatedBackfillTest`.

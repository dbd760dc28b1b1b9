# A continued backfill wrote no row for days, and was ON TIME (fixed)

A backfill of 20M events over 30 days, with a 30-day window, continued as a live job whose first row was 3.7 days ahead. With 2M events it did not.

**Cause.** A window key group drains in slices. The slice with its last rows goes on to expire their events, and its range was sealed at the time that it had reached: up to one window
after the last row. The writer shortened only a range that ended at `Watermarks.MAX`. The continuation starts at the highest row position, and status took a watermark ahead of the clock as no lag.

| option | result |
|---|---|
| end every range after its last row, in the writer | leaves the positions that 0.5.0 has stored |
| let a fence lower each position to the step after its partition's largest timestamp | chosen. It is deterministic on every replica, covers stored backfills, and replaces the writer's special case |

Lowering is safe because a position may always trail: an idle partition's does, and the fence has stopped every writer that knew the higher one.

**Stored jobs.** `ContinuationRepair` finds a job whose start is in the future and beyond all of its shards' positions, and continues it again. It needs no marker, since the repaired job no longer matches.
The state at the wrong start has expired the entries that the earlier rows need, so it is rebuilt from input. If retention has deleted that, a rebuild would trade right late rows
for wrong prompt ones, so the job is left alone and is `DELAYED`. So is one whose output has a reader, which has already passed those rows' time.

**Status.** A continuation whose start is ahead of the clock is `DELAYED`, also with `every_window`, where that start is right. A future `start_from` is `NO_DEADLINE`.

**Tests.** `UpdatedBackfillTest.continuationStartsAfterTheLastRowOfALaggingStage` (it passed at first, with slices of one entry), `JobShardTest`, `JobUpgradeTest`.

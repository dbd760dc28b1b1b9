# verify-stage-after-continuation: the status omitted the start of a stage that was added at a continuation

- **Found by** reading the code after backfill-update-silences-live-stage, and reproduced in the simulator. `rows_after_ms` lacked a stage that was added or resized
  before the watermark had passed the end of the backfill. `verify` expects such a stage's rows for the backfill too.
- **Cause:** a continuation raises the start of every stage to `liveFromMs`, so `JobCoverage.describeHistory` took every stage with that start for one of the backfill.
- **Fix:** only the stages of the submission are left out. Their ids are at most the number of count topics that the submission created.
- **Cost:** if one of those topics has been deleted, a submitted stage may be listed too. `verify` then checks only its live rows.
- **Test:** `UpdatedBackfillTest.historyListsAStageThatStartsAtTheContinuation`.

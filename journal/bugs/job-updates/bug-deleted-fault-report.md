# deleted-fault-report: the start check missed a deleted fault report

Found by reading the code, while [reset points](../../decisions/watermark-resets.md#deleted-input) were designed.

**How it showed.** A reader that started after the deletion passed its check, but gave a record another effective time than a reader of all input. The job had no `Coverage` line.

**Cause.** The check counted from the last deleted record. On a shard that was idle for the whole retention, a deleted fault report can be much newer and still hold.

**Fix.** From cluster version 8, the log also reports the clock at the end of its deleted segments, which the header of the first retained entry has. The check awaits the unknown holds from there, and keeps its deadline.
It also runs for a partition that has never had a record. A job that the report may have affected so gets the line that its rows may differ.

Reporting that time as deleted input would have needed no new field. But it would withhold rows and lookups that are almost always right, and disagree with the plan of an update.

**A bridge's deleted progress changes no row.** This entry used to list it too. A batch's progress is at most its append time, or without a header that plus `max_clock_skew`.
So the deleted progress can raise only an effective time below that bound, and only up to it. If the job's read-back, which includes the skew, begins after the deleted batch, no row depends on such a time.
Otherwise the `Coverage` line for the deleted input names the rows that do. The former test compared times before the read-back.

**Tests.** `RetentionTest.reportsTheDeletionOfLogEventsAfterTheLastRecord`, and in `ReadBackPropertyTest` `readerThatLacksADeletedFaultReportHasItsHoldOrFailsItsCheck` and `bridgesDeletedProgressChangesOnlyEffectiveTimesBeforeTheDeletedBatch`.

# A log node's restart fails a deduplicating job with many rules

**Found by** a model tester. A job with `deduplicate` and 24 stages of 6 sums had 5.5 MB of state and a limit of 80 MiB. During the 12 s hold after a restart of the log node it became `FAILED` for memory, and again at each resume.

**Cause.** With `deduplicate`, `RecordFilter` counts an event as its input size plus 16 bytes. The record that waits in `PendingRecords` has the projection of every stage, here 19 times as much.

**Fix.** `HeldRecordSize` adds the tuple of each stage, and each further copy of a field. The size is unchanged for a job whose stages only count by different keys.

**Test.** `LogOutageMemoryLimitTest.holdOfADeduplicatingJobWithManyStagesFits`.

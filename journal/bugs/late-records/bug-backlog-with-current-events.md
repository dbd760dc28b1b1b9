# A reader missed a backlog that had some current events

A model tester found it after the fix of [F46](../job-updates/bug-F46-first-rows-during-backlog.md). With 1 current record in 20, a job with `start_from` had 4,273 of 4,974 rows
missing or wrong. In a repetition on real processes, an added stage had 1,035 of 3,680, and no `Coverage` line.

**Cause.** The detector required every record of a producer's first eight batches to be late, but the hold follows the median of the latest 16 records.

**Fix.** `BacklogDetector` looks at the same 16 records. While the hold lasts, most of them are late for a reader without it. Eight such batches in a row, over at
least a second, are evidence. They may be anywhere in the watermark's history (`failover_timeout` and a minute), and of successive producers.

**Rejected.** The majority of the records in the first eight batches. It misses a backlog at the end of each batch, one that follows current batches, and one of
short-lived producers.

**Cost.** A producer that sends mostly late records for a second in that history also makes the reader read all retained input.

**Tests.** `CompleteRowsTest.readersThatStartInABacklogHoldTheWatermarkForIt` and `BacklogDetectorTest`.

# F44: a backfill could continue while its input was being filled

Model testers found it. The fill's rows were late in the reader, which lacked 1,294 of 3,605 rows.

Like [F42](../schemas/bug-F42-continued-backfill-stale-schema.md), the continuation omitted a check of the submission. It now calls `ChainedJobs.requireReadable`.
`PendingRowsTest.backfillDoesNotContinueWhileItsInputIsBeingFilled` shows it.

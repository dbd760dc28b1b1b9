# G24: the successor of a backfill that reads another job had no row

- **Found by** a model tester. It finished with 0 of 6,700 rows.
- **Cause:** it took the end offsets of its writer's new topic while that was empty.
- **Fix:** its first attempt waits until the writer has passed the fences of its predecessors. A new backfill of that topic is refused meanwhile. See [read-ranges](../../decisions/read-ranges.md).
- **Test:** `ReadRangeTest.backfillTakesItsEndOffsetsWhenItsWritersSuccessorHasTheRows`.

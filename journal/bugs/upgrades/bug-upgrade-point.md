# The point from which a job has the current rules was wrong for backfills and readers

**Found by** reading the fix of [F33](../schemas/bug-F33-union-record-name.md). No release has it.

| symptom | cause |
|---|---|
| A continued backfill had the rules of 0.4.0 for all records between the upgrade and the continuation | `DecodingUpgrade` skipped ended jobs |
| A reader found the included event times of its writer's whole backlog late, although those rows were written after the upgrade | the point was the wall clock, and a row's timestamp trails it |
| A reader had the current rules for a backfill's rows with future timestamps, which it may have read under the former ones | the same |

**Fix.** Every job is upgraded. The upgrade of a writer fences it, and its readers take the end watermark that the log reports for that fence. The writer's committed or visible watermark would be too early, since rows are written beyond both.
A writer whose switch is deferred has no end watermark, so its readers take that of the fill which the switch waits for. They first took the clock, and had the second symptom.

**Cost.** At the first start, a reader waits for the fence of its writer.

**Test.** `DecodingUpgradeTest`.

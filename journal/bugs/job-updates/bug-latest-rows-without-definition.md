# The status had no definition for the first rows of an updated `latest` job (fixed)

Found by a model tester. If `where` or `having` was updated before a hold lowered the job's start, `history.rows_after_ms` kept the former start, and `former_windows` was empty.

**Cause.** The update ended the former definition at the job's start, so its range was empty. `LatestStart.lowerStart` moved the stages, but not that end.

**Fix.** It also lowers the ends of former definitions, and the starts of removed stages. The job has no row by then, so the updated definition applies to all of its rows.

**Test.** `LatestStartTest.updatedDefinitionAppliesFromTheEarlierStart`.

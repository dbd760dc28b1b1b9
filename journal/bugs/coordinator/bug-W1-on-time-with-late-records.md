# W1: "Results are on time" while most records were late

**Found by** a model tester, in a browser. 3,391 of 3,500 records were late, and the page never mentioned the 14,800 corrections.

**Cause.** The verdict measured only the watermark's lag, which late records, an empty stage and lagging corrections do not change.

**Fix.** `JobWarnings` adds [warnings](../../decisions/status-warnings.md) that the page, `job status` and `cluster status` share. Workers count their corrections.
One warning explains a `committed_watermark` that is behind the rows. Corrections, a stage's read-back and slow commits can each cause that; which did in the reported 34 s is unknown.

**Tests.** `StatusWarningsTest`, `JobLifecycleTest.statusNamesTheCorrectionsThatHoldTheCommittedWatermark`, `DashboardBrowserTest`.

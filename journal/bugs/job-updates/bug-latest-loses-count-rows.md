# A `latest` job that started earlier for a hold lost its first count rows (fixed)

Found by a model tester, in the fix for G5. In 2 of 4 jobs, 56 to 126 of about 280 records that were sent after the submission had no count row, no correction and no exception.

**Cause.** A window's state gets its `historyStart` when it is created, and withholds earlier rows. A worker reused any replica without a cold tier that it could undo to the next attempt's base. It could
if the first attempt had committed no watermark, so the state kept the former start.

**Fix.** A replica is reused only for the changelog and the `historyStart` that it was created with (`VersionedKeyGroup.belongsTo`): by an owner, a standby or a preload, in either copy of a job.
Each attempt takes `correctionsStart`, the job's start and its settings from its deployment. No format changes. The start is lowered only in a cluster of version 8, which has no worker of 0.6.0.

**Cost.** After a change of `historyStart`, an owner reads its changelog again.

**Test.** `LatestStartTest.earlierStartReplacesTheStateOfAnAttemptWithoutCommit`, which fails without the fix for one copy, and `ReplicaReuseTest`. The first tests of `latest` missed it because their first attempt
always had a commit, and because they compared only the count rows that were written.

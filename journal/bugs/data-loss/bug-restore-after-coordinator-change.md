# The manual's restore lacked a step after a change of the coordinators

**Found by** a model tester, as a lead. A backup of one coordinator that is restored on three waits for `cluster accept-coordinators`. The status says so, but the procedure did not.

**Cause.** The backup has the former set of coordinators. The wait is intended: the coordinators cannot tell this from wrong node files, with which two groups could run under one cluster id.

**Fix.** The procedure has the step. The code is unchanged.

**Test.** `BackupTest.backupOfOneCoordinatorIsRestoredOnThree` follows the procedure.

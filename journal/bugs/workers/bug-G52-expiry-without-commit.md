# G52: a coordinator fault during an expiry failed the job

**Found by** a model tester. A window in 9 MiB reached the limit of 80 MiB while the coordinator was paused for 4 s.

**Cause.** Entries that were read back and had expired stayed for an undo until a commit, without a limit.

**Fix.** Beyond their share they are freed at once. An undo over them is refused, so a restart before the commit restores that key group. See [the design](../../decisions/bounded-snapshots.md).

**Test.** `ReadAheadTest.windowExpiresWithoutACommit` and `WindowMemoryLimitTest.windowExpiresWhileTheCoordinatorsArePaused`.

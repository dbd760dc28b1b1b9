# G79: the corrections of a job with size limits filled the disk

**Found by** a model tester (`maintenance/upgrade-adds-unbounded-topic`): after an upgrade from 0.5.0, producers were refused within 81 s. A new job had the same bug.

**Cause.** The corrections topic followed only the rows' retention by time.

**Fix.** `LogTrimmer` expires a correction once every row topic has expired its position, and its partition retains no row of its time. A size limit of the corrections topic is refused, and a stored one is ignored.

**Rejected.** Copying the rows' limit deletes corrections of retained rows: one late event can have many. The expected failure had asserted that, and now compares the retained rows and corrections.
Deleting rows to bound their corrections would lose rows within their own limit.

**What remains.** A row topic that stays below its limit keeps all corrections for its retention, since a partition has one start offset.

**Tests.** `JobUpgradeTest.correctionsThatAnUpgradeAddsExpireWithRowsOfALimitedSize`, `CorrectionTopicsTest`.

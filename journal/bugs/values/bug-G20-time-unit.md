# G20: `HOUR` read seconds, microseconds and numeric dates as milliseconds

**Found by** a model tester: no row for seconds, and wrong hours for the others, without a report.

**Cause.** Any number of 64 bits was a time.

**Fix.** Unless its unit is declared, a number that looks like another unit is an `invalid_value` (`EpochTimes`). A warning of `job run` alone would have left a cluster silent, and guessing the unit
would misread real times. The cost: an undeclared time within 116 days of 1970-01-01, one after the year 2571, and about 0.5% of those from January to August 1976 are reported too (computed).

**Tests.** `ValueMeaningTest.timeFunctionReportsEveryNumberInAnotherUnit`, `reportsAValueThatHavingCannotUseAsAResult`, `timeFunctionReadsATimeWhoseUnitIsKnown` and `OperandRecountTest`.

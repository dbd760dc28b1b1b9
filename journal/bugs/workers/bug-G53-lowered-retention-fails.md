# G53: lowering `retention` below 5 minutes failed the job at every resume

**Found by** a model tester. A suspended job with 1.2M spilled ids was updated from `1d` to `1m`.

**Cause.** The new retention decided that the key group had no cold tier, and the former one how far it restored.

**Fix.** The largest retention that still applies decides. Short stages also spill now when the memory is nearly full.

**Test.** `DeduplicationMemoryLimitTest.jobResumesAfterItsRetentionIsLoweredToOneMinute`.

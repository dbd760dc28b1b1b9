# G58: a commit was quadratic in the key groups

**Found by** a model tester. 32 stages of 256 key groups had a median latency of 2 to 4 s at 100 events/s.

**Cause.** Each key group's budget was computed by a loop over all others. Admitting, sizing and dropping standby copies had such loops too.

**Fix.** The totals are accounts and counters that are always current. See [loop-budget](../../decisions/loop-budget.md).

**Test.** None asserts a time; the journal entry has the measurements.

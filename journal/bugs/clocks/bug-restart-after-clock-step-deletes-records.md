# A restart after an ignored clock step deleted every record

**Found by** a model tester: 1,700 of 1,700 records, after the clocks of three log nodes had stepped by two days and the nodes restarted together. 0.6.0 has it too.

**Cause.** Each known kind of jump was recorded where it happened. A start was none of them: once most clocks agreed, the difference to the stored times counted as downtime.

**Fix.** One rule in `AdoptedSteps` replaces those cases: whatever part of the log's time no monotonic clock has measured is a step. See [the decision](../../decisions/clock-steps.md#downtime-is-a-step).
It also covers many steps below 500 ms, a clock that goes back into a step, and more steps than the file holds, each of which deleted records early.

**The same mistake elsewhere.** A step of over 7 days expired every idempotent producer, whose retry was then appended twice. The expiry now also needs 10 minutes of other producers' appends.
Consumer offsets and pins do not expire by time. A table at its capacity [had the same mistake](bug-full-table-clock-step.md).

**Tests.** `RandomClockStepsTest`, of which 13 of 20 cases failed before, and `ProducerTest.retryAfterAStepOfTheClocksIsADuplicate`.
`ClockStepTest.retentionCountsTheDowntimeOnceAMajorityAgrees` asserted the deletion, and was replaced.

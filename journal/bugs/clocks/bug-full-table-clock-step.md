# full-table-clock-step: a full producer table evicts a retrying producer after a clock step (open)

**Found by** a model, while it fixed [restart-after-clock-step-deletes-records](bug-restart-after-clock-step-deletes-records.md).

**How it shows.** A shard's producer table is at its capacity, and the log restarts with a clock that is over 10 minutes ahead. A new producer evicts the oldest one, whose retry is then appended a second time.

**Cause.** At its capacity, `ProducerTable` compares append times, in which a step counts as idle time.

**Test.** An expected failure in `ProducerTest.retryInAFullTableAfterAStepOfTheClocksIsADuplicate`, which passes with a step of 9 minutes. Without the restart, the bug had not shown 30 s after the step.

# One late event of a busy key failed a job whose window had spilled

**Found by** a model tester. A 1-day stage with `max` had 1.5M events of one key, in 1.5 MB of a 48 MiB limit. One late event made the job `FAILED` for memory, also at each resume.

**Cause.** For `min`, `max`, `count_distinct`, `previous` and former stages, `KeyReplay` fed the key's whole window into two window states that kept every entry. For sums, they kept all entries within the lateness of each edge.

**Fix.** Both states evict their entries through a `ReadAhead`, and `ReplayEviction` reads those again that expire during the replay. See [the design](../../decisions/bounded-snapshots.md).

**Test.** `CorrectionLimitsTest.replayOfABusyKeyStaysWithinTheBudget` and `WindowMemoryLimitTest.lateEventOfABusyKeyIsCorrected`. The small budgets of `CorrectionPropertiesTest` now make its replays evict.

# continuation-accepts-deleted-input: a backfill continued without its deleted input

**Found by** a model tester: a 30-day count was 2 instead of 8, a resent event was emitted twice, and lookups failed for 60 days. The dry run gave no warning.

**Cause.** The continuation returned before [G7's check](bug-G7-update-silences-long-rule.md).

**Fix.** `DiscardedState` compares the continuation's read range with the deletions. It refuses the update only if some have followed the backfill's start, since the backfill's own state lacked the earlier ones.
The end of the rows is known only after the fence, so the check uses the last event, which can only widen the range.

**Test.** `ContinuationRecountTest.continuationNeedsConsentIfItsInputIsDeleted`.

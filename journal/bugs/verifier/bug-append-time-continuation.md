# `verify` rejected a right continued backfill without `event_time`

**Found by** a model tester: `CHANGED_ROW` for right corrections, and with deduplication `DROPPED_RECORD` for each record of the backfill.

**Causes.** The recount of corrections assumed, like the engine in G9, that nothing is late without an event time. And since a record before the continuation may be late, the verifier looked for its unique row by time, which such rows do not have.

**Fix.** A continued job may have late records. Without an event time, only a `late` exception shows that another copy has won.

**Test.** `ContinuationRecountTest` runs the verifier's recount on each seed.

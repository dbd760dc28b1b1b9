# G4: a read-back that began inside a long pause expired its backlog (fixed)

Found by a model tester. With `producer_timeout: 110s` and a pause of 105 s, a changed stage had 105 rows too low.

**Cause.** The watermark's history was `failover_timeout` plus 60 s, whatever the other timeouts were. The detector of backlogs looked only that far beyond the first record, which preceded the pause.

**Fix.** The period of the [reset points](../../decisions/watermark-resets.md) contains `producer_timeout`, and the history covers all four timeouts. A reader no longer relies on that duration, but on its check.
`verify` had the same omission, and required exceptions from before the start.

**Tests.** `ReadBackTest.readBackCoversAPauseWithinALongProducerTimeout`, `ReadBackPropertyTest`, `JobOptionsRecountTest`. The first passed without the fix until its pause outlasted the cold start's hold, which every reader knows.

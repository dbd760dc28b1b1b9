# continuation-bounds: a continuation's suspension of limits can be wrong (open)

**Found by** a model, while it fixed [continuation-ignores-disorder](bug-continuation-ignores-disorder.md).

**How it shows.** The first two cases leave rows wrong after all corrections. In the third, a reader lacks unique rows.

**Cause.** See [watermark jumps](../../decisions/watermark-jumps.md#what-remains).

| case | cause | expected failure in `ContinuationRecountTest` |
|---|---|---|
| the backfill is submitted during a hold of over 87 s, by default | the jump's start allows for one fault's hold, but a backlog holds the watermark longer | `backlogOfAnOutageIsCountedIfTheBackfillIsSubmittedDuringIt` |
| before `cluster finalize-upgrade`, a bridge's progress is behind its last events | the backfill's checkpoint lacks the progress | `eventsAfterTheProgressOfABridgeAreCounted` |
| a reader is submitted before the finalization, and its ids recur | its jumps are stored as a longer former retention, which also selects the canonical copies | `readerKeepsRecurringIdsOfTheBackfill` |

**Test.** Each of those passes with a short outage, or at cluster version 8.

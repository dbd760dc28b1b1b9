# continuation-reader-loses-events: G8 remained for a reader of a continued backfill

**Found by** a model tester: the reader had 0 of 20 prompt events, as a row or a correction. With a short `retention` it lost their unique rows too.

**Cause.** The writer stamps the unique rows of its wait with the end of its backfill's rows. Only its own spec suspended `max_lateness` and the expiry up to that time.

**Fix.** A reader adopts the [watermark jumps](../../decisions/watermark-jumps.md) of its writers, at its submission or its own continuation.

**Found on the way.** With a continued writer, `RandomRangesTest` showed that the reader answered lookups during the wait: a count of 0 at a future `window_end`. The writer could answer from within its own jump too. Neither has a route now until it has passed the jump.

**Tests.** `ContinuationRecountTest.eventsWithinTheDisorderAreCountedInEveryReader` and `readerKeepsRecurringIdsOfTheBackfill`; `RandomRangesTest`, seed 7.

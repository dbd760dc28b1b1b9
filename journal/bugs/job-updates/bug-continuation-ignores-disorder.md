# continuation-ignores-disorder: a continued backfill lost events within `max_out_of_orderness`

**Found by** a model tester: 20 of 20 events that were 25 s old had no row and no correction, with `max_out_of_orderness: 40s` and `max_lateness: 10s`.

**Cause.** G8's fix suspended the limits from the submission, or from a partition's last event. A live job's watermark is lower: by `max_out_of_orderness`, by a hold, at a bridge's progress, and without bound in an empty bridged partition.

**Fix.** `ContinuationLimits` computes a lower bound of that watermark; see [watermark jumps](../../decisions/watermark-jumps.md).

**A second bug.** After a continuation, a lower `max_out_of_orderness` applied only once the former value had reached the continuation's watermark, an hour later. That watermark results from no former value, so it no longer delays the new one.

**Tests.** `ContinuationRecountTest`: `eventsWithinTheDisorderAreCountedInEveryReader`, `eventsAfterTheProgressOfABridgeAreCounted` and `lowerDisorderAppliesAtOnceAfterAContinuation`.

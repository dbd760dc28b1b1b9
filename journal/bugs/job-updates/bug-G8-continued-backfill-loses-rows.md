# G8: one coarse stage made a continued backfill lose the other stages' events

**Found by** a model tester (`rules/continued-backfill-loses-rows`): 0 of 5 prompt events had a row or a correction.

**Cause.** The live job starts at the end of the backfill's rows, which is up to one window ahead. Every earlier record is late, and beyond `max_lateness` it was not corrected.

**Fix.** The continuation suspends `max_lateness` as it suspends the expiry of ids (`Corrections.suspendLimit`). That is a list of former values, which 0.6.0 reads too. The plan of the update prints the end of the rows.

**What the first fix missed.** It suspended the limit from the backfill's submission. A model tester showed that the next events of a bridge, or of a suspended writer, can be far older: 0 of 5 had a row, and the same held for the expiry of ids since 0.5.0.
For such input, both suspensions now begin at the last event of the partition that is furthest behind.

**upgraded-continuation.** A job that 0.6.0 has continued has no suspension, and its changelogs lack the windows that corrections need. `ContinuationRepair` stores the suspension and rebuilds the state, also in its readers after the finalization.
See [upgraded-continuation](bug-upgraded-continuation.md).

**Not fixed: the delay.** No stage writes a row until that end.

| option | outcome |
|---|---|
| refuse the continuation until the end has passed | rejected. The events of that time would then be just as late |
| start at the last event, and hold back only the coarse stage | not built. Its rows up to the end are written, so the events of up to one window would have to wait for that stage alone, and an epoch has one watermark |
| let the coarse stage withhold its rows up to the end, as an added stage does | not built. Its written rows then lack events that are on time. Only a late record causes a correction, so that needs a new kind of correction in the workers and in `verify` |
| start the coarse stage as a bootstrap with its own, later watermark | not built, and the most promising. Those events would be late in the bootstrap alone. But a bootstrap shares its parent's limits and exceptions, and it deduplicates by its own effective times, so it could select other copies |

**Test.** `ContinuationRecountTest` failed in 7 of 8 seeds, and passes 40. `ContinuedBackfillLossTest` had asserted the loss: with a short retention it expected `not corrected` and fewer windows. It now expects all 45 windows in every case.

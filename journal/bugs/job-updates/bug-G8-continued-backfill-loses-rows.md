# G8: one coarse stage made a continued backfill lose the other stages' events

**Found by** a model tester (`rules/continued-backfill-loses-rows`): 0 of 5 prompt events had a row or a correction.

**Cause.** The live job starts at the end of the backfill's rows, which is up to one window ahead. Every earlier record is late, and beyond `max_lateness` it was not corrected.

**Fix.** The continuation suspends `max_lateness` as it suspends the expiry of ids (`Corrections.suspendLimit`). That is a list of former values, which 0.6.0 reads too. The plan of the update prints the end of the rows.

**Not fixed: the delay.** No stage writes a row until that end.

| option | outcome |
|---|---|
| refuse the continuation until the end has passed | rejected. The events of that time would then be just as late |
| start at the last event, and hold back only the coarse stage | not built. Its rows up to the end are written, so the events of up to one window would have to wait for that stage alone, and an epoch has one watermark |

**Test.** `ContinuationRecountTest` failed in 7 of 8 seeds, and passes 40. `ContinuedBackfillLossTest` had asserted the loss: with a short retention it expected `not corrected` and fewer windows. It now expects all 45 windows in every case.

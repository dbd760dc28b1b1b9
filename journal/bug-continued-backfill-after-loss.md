# continued-backfill-after-loss: a continued backfill expires new events after an accepted loss (open)

A model tester found it. A backfill with a 45 s `every_window` stage lost one input record and continued as a live job, before or after the loss.
All 100 new events with current times were `expired`. Without the loss, or with `on_event`, all were emitted.

**Cause.** `InputLosses.completeLosses` sets `InputLoss.minWatermark` to the end of the job's rows, and `PartitionState.mayRepeatLostRecord` expires every
earlier event time. This backfill's rows end one window after its last event, which may be ahead of the log's clock. f34e5e24 extended the rule to a
continuation after the loss.

**Tried.** Capping `minWatermark` at the log's time plus `max_clock_skew`. At a skew of 400 ms, the test's new and resent events each had one row, and
`ResentInputTest` passed. It was not kept, for reasons from reading the code:

- The default skew of 1 min still expires a minute of new events, which includes all of the tester's.
- `minWatermark` is also the lowest watermark of the records after the loss, and the end of `UniqueRowReplay`. After a backward clock step, the cap could
  be below the rows of any live job, whose replay would then drop records without an exception row.

**Proposed fix.** Store a separate expiry limit with the loss: the highest event time that a lost record with rows can have. That changes the checkpoint's
layout. A cap only for jobs whose rows end at their continuation would reduce the interval to `max_clock_skew`. There was no time to try either.

**Test.** `ContinuedBackfillLossTest.newEventIsEmittedAfterLoss` is an expected failure for both orders. `newEventIsEmittedWithoutLoss` is its control.

# continued-backfill-after-loss: a continued backfill expires new events after an accepted loss (partly open)

**Status: closed in 0.6.0.** A job now [ends at an accepted gap](../../decisions/successors.md), and its successor recounts the surviving input. The rest describes 0.5.0.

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

**Fix.** A backfill's checkpoints have its highest event time (state version 6), and its last epoch renews all of them. The continuation derives
`UpdateHistory.backfillEndMs` from it. If the rows at a loss end where the backfill's did, no live record has a row, and only event times up to that bound expire.
`minWatermark` is unchanged. The tester's case now emits all 100 events in both orders, and the resent events of the earlier case still expire.

**Rejected.** The end of the rows minus the window size is no bound: a later event may lack that stage's key, and have rows in another stage.

**Open.** The highest event time is unknown if the loss precedes the backfill's end, since lost records after a checkpoint may have rows. It is also unknown if an earlier
release began the backfill. The bound is then the time of the continuation plus `max_clock_skew`. A fence at the loss could lower it in the first case; that is untried.

**Tests.** In `ContinuedBackfillLossTest`: `newEventIsEmittedAfterLoss` and `expiryEndsAtTheHighestEventTimeOfTheBackfill`. `laterEventIsCountedAfterALossDuringTheBackfill` is the expected failure.

# A reader with an earlier event time than its writer finds every event late (open for stored readers)

**Found by** a model tester, from reading. In the simulator, 43 of 43 events were 20 ms late in a reader with `max_out_of_orderness: 300ms`, whose writer had no `event_time`.

**Cause.** The reader's watermark was each row's timestamp, and `max_out_of_orderness` had no effect.

**Fix.** `RowTimes.adoptRowTimes` adds `max_out_of_orderness` to a new reader's `inputDelayMs` if its `event_time` is neither the writer's nor `window_end`. `allowed_lag_ms` includes `inputDelayMs`. Stored readers keep their rules. `verify` needs no change by reading, since the timestamp remains an upper bound; it was not run.

**Open.** An update does not change the delay. `UpdateHistory` switches by the log's clock, and the rows of a backfill may be ahead of that, so a replay could differ; this was not attempted. A writer without `event_time` passes on no fault holds.

**Test.** `ChainedJobsTest.readerWithAnotherEventTimeAllowsItsOwnOutOfOrderness`. `readerWithAnotherEventTimeAllowsAnUpdatedOutOfOrderness` is the expected failure.

**Closed in 0.6.0.** A live reader with such an `event_time` is refused, because its input has no watermark for that field. A backfill needs none, and may still use it.
A stored reader keeps its delay, since a replay must repeat its classes, and its late records get corrections. Ending it was rejected: its successor would be refused, or be the same job.
An update of its `max_out_of_orderness` is refused instead of ignored. `ChainedJobsTest.onlyABackfillMayReadByAnotherEventTime` and
`storedReaderWithAnotherEventTimeKeepsItsDelayAndRefusesAnother` replace both tests above.

**Open as reader-event-time.** A reader that was stored before 0.5.0 has no delay, so its events are late within `max_out_of_orderness`. The second of these tests has that case as an expected failure.

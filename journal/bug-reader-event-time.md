# A reader with an earlier event time than its writer finds every event late (open)

**Found by** a model tester, from reading. In the simulator, 43 of 43 events were 20 ms late in a reader with `max_out_of_orderness: 300ms`, whose writer had no `event_time`.

**Cause.** The reader's watermark is each row's timestamp, and `max_out_of_orderness` has no effect, as docs/semantics.md says.

**No fix was tried.** `RowTimes.findInputDelayMs` could add the reader's `max_out_of_orderness`. That changes a documented rule, and a writer without `event_time` still passes on no fault holds. A refusal would also reject a later time field, which works.

**Test.** `ChainedJobsTest.readerWithAnotherEventTimeAllowsItsOwnOutOfOrderness`, an expected failure.

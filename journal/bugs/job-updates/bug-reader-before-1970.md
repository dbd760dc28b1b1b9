# A reader of unique rows dropped events from before 1970

**Found by** a model tester. Of a backfill's six events with negative times, its reader took four for `expired` and one for `late`.

**Cause.** Kafka has no negative timestamps, so such rows get 0. The reader took that for its watermark.

**Fix.** The timestamp 0 advances no watermark. A reader that an earlier release stored keeps its rule, so that its input replays to the same rows.

**Cost.** The reader holds all such events until the first later row, and none of them is late in it.

**Test.** `RowWatermarkTest.timestampOfARowFromBefore1970IsNoWatermark` fails without the fix.

# F50: a reader of rows with `include` found every event late

Model testers found it. The reader's watermark was the row's `window_end`, which always follows the included event time.

A reader of count rows whose `event_time` is not `window_end` now keeps its watermark one slide of the writer behind (`RowTimes`, `RowWatermark`). Existing readers
do so from the stored point of [F33](bug-F33-union-record-name.md). `job status` no longer advises a `max_out_of_orderness` to a reader, where it has no effect.

Tests: `ChainedJobsTest.includedEventTimeIsOnTimeInTheReader`, `DecodingRulesTest`. The reader's rows come one slide of the writer later.

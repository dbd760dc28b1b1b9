# A producer's position, with outliers on both sides

## Problem

Release 0.3.0 held the watermark at a producer's newest event time. One time ahead of the others, but not after the append time, ended the hold, and the rest of the
backlog was late: up to 15,551 records in a [promise check](../measurements/promise-check-0.3.0.md). Resent duplicates are outliers on the other side, so the oldest time is no answer either.
A batch may have one record, and a prompt producer must not cost more latency than before.

## Options

| option | outcome |
|---|---|
| clamp to the record's Kafka timestamp | rejected: an application that pauses stamps its backlog afterwards |
| the oldest time of a batch | rejected: at 1% duplicates nearly every large batch has one, and the watermark would stay 30 s behind |
| the smallest of the last four records | rejected: a producer that sends each event again a second later would stay a second behind for ever |
| the fourth largest of the last eight | rejected by arithmetic: with 2.5% of the times ahead, it is wrong once in 37,000 batches |
| the median of the last 16, always | rejected: it trails by eight records, which is 320 ms at 25 records/s |
| the newest time while records are prompt, otherwise the median | failed `TwoCopiesTest`. Its producer lingers 40 ms, so it was never prompt for long, and the watermark stayed 540 ms behind |
| **the same, and within 250 ms of the clock a step of at most the gap plus 20 ms** | chosen |

While a producer is prompt, the log's clock bounds the watermark, so an outlier can do nothing. Once it is behind, a few records more cost little.

An outlier also reached two other rules. As the first record after a pause, it made the pause look like an idle gap, which ends steadiness; four batches must now agree.
And it ended a backlog, which now needs a prompt majority or its timeout.

**Wrong guess:** that every gap over 200 ms needs confirmation. In `TrafficModel` (2,400 events/s, 24 partitions, 4 producers) the P99 lag rose from about 104 to 238 ms,
probably through gaps that a duplicate ended. A gap that the leader knows to be idle is now exempt, and the lag is under the test's 125 ms again.

## Results

`tools/promise-check/run --seed 1 producer-pause one-log-node` passed with no late record of the schedule. Release 0.3.0's runs had 527, and 15,551 and 630.

What remains is indistinguishable from an idle gap without adding latency: an outlier that ends the first batch after a pause of under 200 ms.

## Input of release 0.3.0

A batch flag and a bit in each fault report select the rules, so the old ones are a few branches and no copy of the classes. The unit tests passed, but a comparison with the release's
classes on 16 million random batches differed in 7 of 3,000 partitions: two statements had changed their order. `Release030Test` keeps a part of that comparison.

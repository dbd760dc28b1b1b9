# G25: the successor of a continued reader lost the backfill's events

- **Found by** a model tester. It counted 97 instead of 200.
- **Cause:** its new input topic has other offsets, so all history was late at the continuation, and expired.
- **Fix:** `UpdateHistory.replayedBackfillEndMs` marks the backfill's input by timestamp. Before cluster version 8, that input counts as missing. See [read-ranges](../../decisions/read-ranges.md).
- **Test:** `ReadRangeTest.successorOfAContinuedReaderCountsItsBackfillOrSaysThatItCannot`, `RandomRangesTest`.

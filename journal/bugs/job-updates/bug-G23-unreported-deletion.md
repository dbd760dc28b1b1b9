# G23: deleted input of a read-back had no Coverage line

- **Found by** a model tester. A job with `start_from: latest` lacked a unique row.
- **Cause:** the status had its own formula, without the second `retention` and the watermark's history.
- **Fix:** the line is the inverse of the read-back. Two tests that pinned the shorter bound now pin this one. See [read-ranges](../../decisions/read-ranges.md).
- **Test:** `ReadRangeTest.deletionWithinTheSecondRetentionIsReported`.

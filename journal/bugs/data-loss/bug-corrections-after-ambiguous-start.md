# A job that read all input again corrected rows from incomplete state

- **Found by** `RandomRangesTest`. A correction lowered a count from 457 to 412.
- **Cause:** corrections were limited only while the start was checked, and a job that reads all input has no check.
- **Fix:** a rebuild applies the known range at once. See [read-ranges](../../decisions/read-ranges.md).
- **Test:** `ReadRangeTest.successorNamesTheRowsThatItCannotCorrect`.

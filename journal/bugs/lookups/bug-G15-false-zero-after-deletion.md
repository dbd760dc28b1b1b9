# G15: a lookup gave 0 where retention had deleted the input

- **Found by** a model tester. A rebuilt or new job answered 0 for a key with 7 events.
- **Cause:** the deletion reached the status, and never the lookups.
- **Fix:** a stage has no route until its window ends need only the job's `InputRange`. See [read-ranges](../../decisions/read-ranges.md).
- **Test:** `ReadRangeTest.lookupIsAnErrorUntilItsWindowNeedsNoDeletedInput`, `RandomRangesTest`.

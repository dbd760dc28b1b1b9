# G27: a reader's successor replaced right rows with wrong corrections

- **Found by** a model tester. 20 corrections lowered counts of about 80 to as little as 1.
- **Cause:** the writer's successor started early enough for the reader's rows, and not for its corrections.
- **Fix:** the start comes from the definition that the reader's successor will have. See [read-ranges](../../decisions/read-ranges.md).
- **Test:** `RandomRangesTest`.

# The successor of a continued backfill omitted its exceptions

- **Found by** a model that read the code. With an overlap from the start, the splice dropped them.
- **Cause:** a continued job skips the exceptions of its backfill's input, and so did a successor that had never written them.
- **Fix:** a successor reports them. Before cluster version 8 it has a `Coverage` line. See [read-ranges](../../decisions/read-ranges.md).
- **Test:** `ReadRangeTest.successorOfAContinuedBackfillReportsItsExceptions`.

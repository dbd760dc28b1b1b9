# A reader of an output kept its former schema after an update

**Found by** a model tester: 50 of 100 rows with a new enum symbol were `malformed`. The fix of F51 had caused it.

**Cause.** The former schema applied below the command's wall clock time. But the append time of a row is its event time, which trails the clock by the writer's lag.

**Fix.** `Metadata.findInputTimeMs` gives the input's own current time: for an output, the writer's visible watermark.

**Test.** `SchemaRegistryTest.updateOfAReaderAppliesToLaterRowsWithEarlierTimestamps`.

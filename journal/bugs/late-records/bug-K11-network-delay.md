# K11: a record that the network delays is late (open)

**Found by** reasoning.

**Cause.** No node can know of a record that waits in the application or the network beyond `max_out_of_orderness`, so its rows are due without it. See [the classes of late records](../../decisions/late-record-classes.md). Corrections repair those rows.

**Test.** `KnownLateRecordsTest.recordThatTheNetworkDelaysIsOnTime` is the expected failure.

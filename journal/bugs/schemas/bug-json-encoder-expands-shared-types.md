# `job run` hung on a small schema with shared types

- **Found by:** a model tester, as a lead.
- **Cause:** `JsonAvroEncoder` compiled a record once for each path to it, which is exponential in the count of shared types.
- **Fix:** it compiles a record at its first use, and on the paths to the id and the event time. `AvroJsonConverter` encodes the other uses, to the same bytes.
- **Test:** `DirectAvroConversionTest.sharedRecordsAreNotCompiledForEachPath`.

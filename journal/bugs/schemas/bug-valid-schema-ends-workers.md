# A valid Avro schema ended every worker, or failed its job

- **Found by:** a model tester.
- **Symptom:** one record with a schema of 250 types that refer to each other ended all workers with `OutOfMemoryError`. A datum of 150 recursive records, each inside 200 arrays, failed the job with `StackOverflowError`.
- **Cause:** each field was compiled with an empty cache of records, so it had its own copy of every type that it reaches. Only records count towards a datum's depth of 200, so the recursion has up to 100,000 levels.
- **Fix:** all fields of a schema share one `AvroType.Compiler`. A decoding that overflows the stack is repeated on a thread with a stack for the deepest datum (`LargeStack`). `ArchitectureTest` refused it in the operators, so it is in the runtime with all other threads. Its caller waits, so a simulation stays deterministic.
- **Rejected:** counting arrays and maps towards the depth, since stored records that were valid would become `malformed`. A plain cache by name: under the rules of 0.4.0, an alias can give two records one name. Such a schema is still compiled for each field.
- **Tests:** `AvroTranscoderTest.memoryIsLinearInTheSizeOfARecursiveSchema` and `readsTheDeepestDatumWithinTheLimits`; `AvroFormatTest.skipsRecursiveRecordsInsideNestedArrays`.

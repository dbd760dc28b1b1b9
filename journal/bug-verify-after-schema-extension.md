# `verify` reports a false MISMATCH for a field that was sent before the schema had it (open)

**Found by** a tester of f3278a82. With the job's former file, 0.4.0 reports EXACT.

**Symptom.** Ten records with a new field, sent before `topic alter --schema`, give ten `WRONG_EXCEPTION`. The job's rows are right.

**Cause.** `verify` applies the cluster's current schema to all input, and does not know from which record it applies.

**No fix was tried,** for lack of time. `InputClassifier` could treat a valid raw Avro record that is reported with trailing bytes as it treats a schema id that was missing: as `INCONCLUSIVE`.
Using the file's schema again would bring back the false MISMATCH for producers that follow the documented order.

**Test.** `JobOptionsRecountTest.fieldSentBeforeSchemaExtensionIsNoMismatch`, an expected failure.

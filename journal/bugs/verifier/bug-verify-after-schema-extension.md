# `verify` reported a false MISMATCH if it had another schema than the job

**Found by** a model tester of f3278a82. The last case came from reading the code. The job's rows were right in each.

| case | cause | now |
|---|---|---|
| ten records with a new field, sent before `topic alter --schema`, gave ten `WRONG_EXCEPTION` | `verify` applies the current schema to all input | they are recounted as `malformed`, and reported as `UNVERIFIABLE_SCHEMA_EXTENSION` |
| the cluster did not return the job's schema | `verify` used the file's, with only a warning | `UNVERIFIABLE_SCHEMA` |
| the schema was extended while `verify` ran | it asked only at its start | it asks again after a mismatch; `UNVERIFIABLE_SCHEMA` |

The verdict is `INCONCLUSIVE` in each. It stays `MISMATCH` if the record has no bytes after the field that its exception names, if it has rows too, if the second answer
confirms the schema, or for a violation that no schema explains, such as a lost acknowledged record.

**Rejected.** Using the file's schema again would bring back the false MISMATCH for producers that follow the documented order.

**Tests.** `JobOptionsRecountTest.fieldSentBeforeSchemaExtensionIsNoMismatch`, which was an expected failure, and `JobSchemaCheckTest`.

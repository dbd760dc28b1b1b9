# F42: a continued backfill kept a former schema

Model testers found it. After `topic alter --schema`, every new record of the continued job was `malformed`.

**Cause.** A change of the topic's schema leaves out backfills, and the continuation did not compare the schemas.

**Fix.** `LiveContinuation` adopts the topic's schema as a running job does, with the unique topic, or refuses an incompatible one. The backfill's
records keep the former schema, because their watermark is the minimum.

**Tests.** `SchemaChangeTest.continuedBackfillReadsTheFieldsThatItsTopicHasGained` and `backfillDoesNotContinueOnATopicWithAnIncompatibleSchema`.

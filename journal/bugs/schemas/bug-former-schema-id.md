# An ended stage wrote a new enum symbol with its former schema id

**Found by** reading. A consumer of the reproduction failed with `Enumeration out of range`.

**Cause.** A [deferred switch](../../decisions/stage-definitions.md#lookups) gives the previous stages the new input schema. Only the stages of the new file got new schema ids.

**Fix.** `RowSchemas` renews the id of every stage that may still write rows. A subject gets its schemas in the order of its stages, since the registry checks each against the previous one.
If a second update would have to register the former stage's schema after an incompatible one of its replacement, it gets `UNAVAILABLE` until the switch has ended.

**Test.** `SchemaRegistryTest.lastRowsOfAnEndedStageDecodeByTheirSchemaId`.

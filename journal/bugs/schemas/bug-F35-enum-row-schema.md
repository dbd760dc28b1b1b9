# F35: an appended enum symbol halted a worker, and gave undecodable rows

Model testers found it. After `job update` appended a symbol to an enum that is a window key or an included field, rows had the new index under the old schema id.
A key group in memory kept the old symbols, and threw.

`RowSchemas` now compares each count topic's schema with its stage's layout at an update and at an upgrade. If they differ, it replaces the topic's schema and
removes the stage's id, and the next attempt waits for a new one. The symbols keep their indexes, so that id also fits the rows before the switch.
`SchemaSupervisor` discards an answer for an outdated schema, and `WindowKeyGroup.adoptSpec` rebuilds the encoder.

Tests: `SchemaRegistryTest.rowsOfAnAppendedEnumSymbolDecodeByTheirSchemaId`, `registrationOfARowSchemaThatAnUpdateHasReplacedIsDiscarded` and `upgradeRenewsTheStoredAnswers`. Such an update now needs the registry. Rows that 0.4.0 committed keep their wrong id.

# F52: a schema with `{"type": "Name"}` made every record `malformed`

Model testers found it. Registries accept that form of a reference, and Avro 1.12 does not. The coordinator stored the parser's refusal as "not an Avro schema", for the life of the job.

`AvroNames.unwrapReferences` rewrites the form before parsing, for registries, jobs and topics. At an upgrade, a stored refusal is limited to earlier records
(`WriterSchema.rejectedThroughMs`), and the id is requested again.

Tests: `AvroSchemasTest.acceptsAnObjectAsAReference`, `DecodingRulesTest.rejectedSchemaResolvesFromTheUpgradeOn`, `SchemaRegistryTest.upgradeRenewsTheStoredAnswers`. `detail` still lacks the parser's message for a schema that is really invalid.

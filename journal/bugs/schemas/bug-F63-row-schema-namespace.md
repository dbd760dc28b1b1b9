# F63: the schema of count rows could be invalid Avro

Model testers found it. A type without a namespace that occurred twice in a row was referred to inside the namespace `dev.gangway`, where its name means another type. fastavro decoded no row.

Such a row record now has no namespace; all others keep theirs. `RowSchemas` renews the stored schemas at an upgrade ([F35](bug-F35-enum-row-schema.md)).

Test: `AvroSchemasTest.rowSchemaRefersToATypeWithoutANamespaceOnlyOutsideANamespace`.

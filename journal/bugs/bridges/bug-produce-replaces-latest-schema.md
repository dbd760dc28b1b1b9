# `topic produce` made a job's reader schema the producers' latest version

- **Found by** a model tester with Apicurio Registry: the producers' next version was refused with 409.
- **Cause:** the command registered the topic's schema, which is its first job's. Removing fields is backward compatible.
- **Fix:** if the subject lacks that schema, the command writes with the latest version. It registers only under a subject without a version, or a schema from its own options.
- **Rejected:** a subject of its own. Kafka Connect's converter looks a schema up under the topic's subject.
- **Test:** `ConfluentSchemaRegistryTest.produceAddsAVersionToTheProducersSubjectOnlyOnRequest`.

# A job's topics kept its former registry URL

A model tester found it. After an update of `source.schema_registry`, `topic consume` of the job's output still called the old address.

The update changed only the job. It now also changes the job's output topics and its input topic, where they name the former URL
(`JobSchemas.moveRegistry`). `SchemaRegistryTest.newRegistryUrlAppliesToTheTopicsOfTheJob` shows it.

# F51: a schema update applied to the backlog

Model testers found it. A suspended job got a schema with a new required field, and 50 records from before the update were `malformed`. The former schema ended at the watermark at which the job had stopped.

With a registry, `FormerSchema.untilAppendMs` now stores the time of the command, and the former schema applies until both limits are passed. The end of the switch would be
the wrong time, since it may come long after the command. Raw Avro is unchanged: its new schema reads everything that the former one does.

Test: `SchemaRegistryTest.updateOfASuspendedJobLeavesItsBacklogTheFormerSchema`.

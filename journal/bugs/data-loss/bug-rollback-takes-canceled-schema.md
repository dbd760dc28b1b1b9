# After a rollback of the metadata, a topic had the schema of a canceled job

**Found by** reading the code. A job with swapped fields was canceled, the topic's schema was corrected, and the right job ran. After `--accept-data-loss` on older metadata, the topic had the swapped schema again.
`topic produce` would then write records that the running job misreads.

**Cause.** A topic without a schema took that of its oldest reader, and one with a schema kept it.

**Fix.** It takes that of its newest reader that has not ended, also in place of a schema that this reader cannot read. Without such a reader, only a topic without a schema takes that of its newest one.

**Test.** `SchemaChangeTest.topicGetsTheSchemaOfItsRunningReaderAfterARollback`.

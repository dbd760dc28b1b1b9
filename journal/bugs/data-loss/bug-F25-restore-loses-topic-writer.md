# F25: after a restore, a new reader of an output topic stopped all its readers

Found by model testers. A restore adopted a newer output topic without a schema. The next reader gave it one with `new Topic(info, 0, schema)`, which also erased its writer, so no reader got a watermark again.

**Fix.** A topic is copied with one field replaced, and no longer constructed again. The restore derives the schema of an output topic from its adopted job, and that of a new input topic from its first reader.
`MetadataInvariants` refuses a topic whose writer differs from its shards', and each term repairs one that 0.4.0 stored.

**Test.** `MetadataRollbackTest.readerOfAnOutputTopicThatIsNewerThanTheBackupFollowsItsWriter`. `consentKeepsNewerTopicsRepeatsDeletionsAndReusesNoId` expected the output's schema among the losses; it now expects the schema.

# `topic alter` removed a field that producers sent

**Found by** a model tester, who applied a raw Avro topic's former schema again while a job read it. A job that was submitted later reported all 100 records as `malformed`. The restore of a backup from before the field did the same.

**Cause.** The check accepted an extension in either direction, because a job may read more fields than its topic declares. A restore kept any schema that passed it.

**Fix.** The removal is refused while a job reads the topic, as the manual says. After a restore, the topic gets the appended fields that all its readers have.

**A regression, found by another model tester.** At first it got those of any reader. A job without such a field then reported every record of `topic produce` as `malformed` (`rollbackAppendsNoFieldThatOnlySomeReadersHave`). A third showed the same, also before our change, for a backup that lacks the topic: it got its newest reader's schema, and now gets the shortest one.

**Rejected.** Comparing with the job's schema would refuse the topic's unchanged schema if a submission had appended a field.

**Tests.** `SchemaChangeTest.refusesTheRemovalOfAFieldWhileAJobReadsTheTopic` and `topicKeepsItsAppendedFieldsAfterARollback` fail without the fix.

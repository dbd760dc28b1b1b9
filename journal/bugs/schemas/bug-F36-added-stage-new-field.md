# F36: a stage that was added with a new field missed the earlier events

Model testers found it. It counted 1 instead of 101, with no exception and no `Coverage` line.

**Cause.** The fill decoded earlier records with the former schema, in which the stage's fields are absent.

**Fix.** The former schema still decides whether a record is malformed. If it lacks a field that the job reads, the current schema then supplies the
event (`AddedFieldsDecoder`): the writer's value with a registry, and the default with raw Avro. If that schema cannot read the record, the fields stay absent.
That changed the values of existing stages; see [the correction](bug-added-field-changes-other-fields.md).

**Rejected.** Starting the stage after the former schema's end gives it no row for a whole window, although all input is retained.

**Test.** `SchemaRegistryTest.addedStageReadsItsNewFieldInEarlierRecords`.

**Remaining.** Records that were appended before the upgrade to 0.5.0 keep the former reading, so that they replay to the same rows. A new
stage that needs them starts after them, with a `Coverage` line (`Fills.startStages`).

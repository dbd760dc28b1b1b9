# K21: three records that cannot be classified better

**Status.** Open, and [in the manual](../../../docs/schema-registry.md).

It was known from reading the code.

- **Raw Avro that is truncated exactly before an optional last field is valid.** No fix is possible. These bytes equal a complete datum of the former schema, which must be accepted,
  and raw Avro has no length or schema id. The log's checksum excludes truncation after the producer has built the batch. With a registry the record is `malformed`.
- **An id that the registry denies 1 s after the append is `malformed` for good.** A registry that lags without limit cannot be told from a wrong id. Any finite wait has this case, and an
  unbounded one lets a single record stop the job. The record is reported with its offset. [F53](bug-F53-missing-id-grace.md) closed the cases in which the wait was shorter.
- **A schema GUID in a header is `malformed`.** That is a format which Gangway does not support, as the manual says, and each such record is reported. Supporting it is possible, and was not attempted:
  the stored schemas, the workers' requests, `topic consume` and `verify` all identify a schema by its integer id.

Expected failures: `DecodingRulesTest.rawDatumThatIsTruncatedBeforeAnOptionalFieldIsValid`, `SchemaRegistryTest.idThatAppearsAfterFiveSecondsIsMissingForItsRecord` and
`DecodingRulesTest.recordWithASchemaGuidInAHeaderIsMalformed`.

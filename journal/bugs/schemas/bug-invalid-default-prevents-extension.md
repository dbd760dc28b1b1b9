# A raw Avro schema with an invalid default could not be extended

**Found by** reading the code. With a field such as `{"type": "string", "default": null}`, which jobs accept as required, appending a field threw `AvroTypeException`. `job run` copied fields in the same way.

**Cause.** Avro's copy constructor of a field validates the default, although the parser was told not to.

**Fix.** `AvroSchemas.copyField` turns the validation off.

**Tests.** `AvroSchemasTest.appendsFieldsToARecordWithAnInvalidDefault`, `AddedFieldsDecoderTest.addedFieldMayHaveAnInvalidDefault`.

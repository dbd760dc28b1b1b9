# An added field changed the other fields of earlier records

**Found by** reading the fix of [F36](bug-F36-added-stage-new-field.md), and by a model tester on real processes. No release has it.

**Symptom.** With a registry, an update added a stage on a new field, and changed the default of `card` from 5 to 6. A backlog or a replay of earlier records then counted card 6. A new alias did the same.
A second update changed the added field's values too, and any new required field that the writer lacked made the added field absent.

**Cause.** `AddedFieldsDecoder` took the whole event from the job's newest schema.

**Fix.** Each field is read with the first schema that has it, from the record's own on. No later update changes that schema. With a registry, only that field is resolved.

**Cost.** A record of a former schema is decoded once more for each added field.

**Test.** `AddedFieldsDecoderTest`.

# F34: a nested union branch defaulted the id

Model testers found it. Nine of ten events were dropped as duplicates, because their branch of a nested union lacked the id, and got the default of the job's schema.

The check for required fields passed if any branch had the field. `AvroTranscoder` now passes the required paths down, and compiles a failure wherever a default
would replace one. That includes an enum's default symbol. It applies from the stored point of [F33](bug-F33-union-record-name.md).

Test: `AvroTranscoderTest.defaultsNoRequiredFieldInAnyBranchOfANestedUnion`.

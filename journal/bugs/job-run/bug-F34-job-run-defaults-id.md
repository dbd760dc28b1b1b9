# F34: `job run` gave a missing id or event time its Avro default

**Found by** a model tester. With `"default": 0` on the id, the first row without one was emitted as id 0, and the others vanished as its duplicates. A row without a time was counted in 1970.

**Cause.** `job run` encodes each row as Avro before the source reads it. The encoder wrote the defaults, so the source's guard from the first fix saw complete records.

**Fix.** The encoder knows the job's id and time fields, and refuses their defaults and those of enclosing records. The row is `malformed`, or exit code 2 in a CSV file.
Removing the defaults from the schema was rejected, since a named record may also occur off the id's path.

`topic produce` knows no job. It writes defaults, as any Avro producer does.

**Test.** `LocalJobTest.givesNoIdOrEventTimeItsDefault`.

# F59: a condition silently dropped `1,250.75`, `12,50` and `+50.00`

**Found by** a model tester.

**Cause and fix** are those of [F57](bug-F57-csv-decimals.md). Such a cell now ends the run. It is not converted, because `1,250` is two different numbers in different locales. The tests are the same.

A model tester then noticed that a job with a schema still dropped it, if the field is an Avro `string`. That ends the run too.
Test: `RunCommandTest.refusesAFormattedNumberInAnAvroStringThatAConditionComparesAsANumber`.

# F32: the units of nested Avro fields were not compared

Model testers found it. A job with `scale: 2` accepted a topic with `scale: 4` if the amount was in a nested record, and summed 12.5 as 1250.00. `topic alter` accepted the same change.

`AvroSchemas.hasSameEncoding` compared the parsing canonical form, which has no logical types, and then the unit of the field's own type only.
`AvroUnits.hasSameNestedUnits` now follows records, unions, arrays and maps. It compares every logical type of time, and whether a type is a decimal.

Test: `AvroSchemasTest.comparesUnitsAtEveryDepth`. A job that was accepted with the wrong scale keeps it: only a new job corrects its sums.

# F53: an id that was once missing got no second of grace

Model testers found it. After one stray record with the registry's next id, a lag of 600 ms made 21 to 35 of 100 valid records `malformed`. `SchemaSupervisor` skipped the wait for any id with an earlier verdict.
A verdict also covered the second after its record, which the registry had not been asked about in time.

A denial now covers only the records that were appended at least 1 s before the request.

Test: `SchemaRegistryTest.idThatWasOnceMissingGetsTheSameSecond`. By the rule, a steady stream of records with a missing id now delays results by 1 to 2 s.

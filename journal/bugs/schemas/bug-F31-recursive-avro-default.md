# F31: a recursive Avro default halted the workers or the coordinators

Found by model testers. A field of its own record's type had the default `{}`, which Avro expands until the stack overflows.

**Fix.** `AvroLimits` follows the expansion first, up to 500 levels and 131,072 values. Job validation refuses a default beyond that. In a topic's or a registry's schema its field counts as required,
as with any invalid default. A schema whose types are nested more than 500 levels deep, through references too, is refused; a registry's makes its records `malformed`.

**Wrong guesses.** We assumed that a union's default takes the first branch for which it is valid. Avro 1.12.2 takes the first record, array or map for any value, so `{"parent": null}` is recursive too if
the record is the first branch. We also assumed that depth could be measured after parsing, but the parser overflows on a chain of forward references. That one overflow is caught.

**Test.** `AvroLimitsTest`.

# F33: a record of another name in a union was counted

Model testers found it. With the writer's schema `[Authorization, Refund]`, refunds were counted as authorizations. The transcoder accepted any two records, also as union branches.

`AvroMatcher` now compares unqualified names and aliases wherever a union of either side has several non-null branches. Names are still ignored in a merely
nullable type and outside unions: there they select nothing, Avro's Java library ignores them too, and a check would make all input of working jobs `malformed`.

## One stored point for all changed rules

Stored input must replay to the rows that it gave. `DecodingRules.currentFromMs` is the append time from which a job has the new rules. A job of an earlier
release is loaded with `PENDING`. The first coordinator of this release stores its time plus 1 s (`DecodingUpgrade`), and no attempt starts before that.
The committed watermark would be the wrong point: rows are visible beyond it, and a fill has no checkpoint to take it from.

Tests: `AvroTranscoderTest.readsNoRecordOfAnotherNameFromAUnion`, `DecodingRulesTest`, and `AvroTranscoderTest.agreesWithAvroOnRandomSchemaPairs`, which compares
1,500 seeded schema pairs with Avro's own resolution. The verifier has its own implementation of the rules, `ValueResolution`. It applies today's rules
to all input, so it reports the records that an earlier release misread.

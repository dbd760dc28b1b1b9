# G42: a removed stage whose schema the registry refused stopped another stage

**Found by** a model tester (`endpoints/refused-row-schema-blocks-updates`).

**Cause.** The removed stage kept its bootstrap to write its last rows, which needs the schema id. No other bootstrap starts meanwhile.

**Fix.** A definite refusal fails the bootstrap of a removed stage, which then ends as after the memory limit. An unreachable registry fails nothing, since those rows are only delayed.

**The same mistake elsewhere.** `RandomRemediesTest` found that a refused stage without a read-back stopped the whole job. After a lookup it could not be removed, because that switch had to run it for 5 s.
A refused enum symbol could not be undone either. A switch now ends only once its stages have their schema ids, so the previous file replaces a definition that has never run.

**Wrong guess.** Skipping those 5 s for a stage without an id failed as soon as the update had added a second stage, which had one.

**Tests.** `BlockedUpdateTest`, `RandomRemediesTest`, `SchemaRegistryTest.previousFileUndoesAnEnumSymbolThatTheRegistryRefuses`.

# F64: `verify` said EXACT for wrong sums if the job file had YAML aliases

**Found by** a model tester.

**Cause.** Jackson returns an alias as the text of its name, and the reader took a value of the wrong type for an absent one.

**Fix.** `JobYaml` loads the file with SnakeYAML, which resolves aliases and merge keys. It refuses an unknown field or value, and a value of the wrong type. It repeats the engine's field names on purpose: the verifier shares no code with the engine.

**Tests.** `JobReaderTest.resolvesAliasesAndMergeKeys` and `refusesWhatItDoesNotUnderstand`.

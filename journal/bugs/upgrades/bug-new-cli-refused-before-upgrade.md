# The new command line could not submit a job to a coordinator of 0.6.0

**Found by** a model tester, on an unreleased commit: `job submit` and `job update` exited with 2, for the unknown field `version8_from_ms`.

**Cause.** A parsed job file has the rules of a new job, and the request had all of their fields. `AdminJson` ignores unknown fields, which was mistaken for the coordinator's behaviour: its decoder refuses them.

**Fix.** The JSON form of the API omits every field of a job's specification with `@Since`. That also keeps the digests of requests equal between releases.

**Test.** `AdminJsonTest` compares a request with the one that 0.6.0 builds from the same file.

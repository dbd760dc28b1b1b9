# Distinct missing schema ids stalled a job

**Status.** The limit is [fixed for live jobs](../../decisions/missing-schema-ids.md).

- **Found by:** a model tester.
- **Symptom:** after 20 s of raw Avro at 2,000 records/s, each with another apparent schema id, the job had passed only 4 s of them 100 s later.
- **Cause:** a source requested the ids of one batch at a time, and each denial had its own metadata commit, whose cost is linear in the stored ids.
- **Fix:** a source also requests the ids of the later batches that it has fetched, up to 4,096. The coordinator sends at most 64 requests of a job at once, and commits denials together. In one run of the reproduction, the next valid record waited 3.8 s.
- **Test:** `SchemaRegistryTest.backlogOfDistinctMissingIdsNeedsNoCommitForEachBatch`.
- **Open (missing-id-limit):** each id still has a stored entry, so the 16 MiB of job definitions can fill, and sooner than at the former rate. Two remedies were rejected without an implementation. Evicting entries early lets a replay give a record another class. One denial time for all ids without an entry makes valid records `malformed` if a stage later reads input from before the job's start.

**Open as missing-id-requests.** Each distinct missing schema id costs two registry requests, so results wait if such ids arrive faster than the registry answers. A backfill waits at about 200,000 of them. The test above ends with an expected failure for the requests.

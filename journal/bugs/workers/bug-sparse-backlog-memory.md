# A backfill of sparse events exceeds the memory limit (sparse-backlog-memory, fixed in 0.6.0)

[Sparse records](../../decisions/held-records.md#sparse-records) has the fix. The rest of this page describes 0.5.0.

**Found by** a tester, on real processes. Two workers backfilled sorted JSON events of about 45 bytes into three tumbling `on_event` counts, without deduplication.
The job became `FAILED` before any row, and again after `job resume`. 0.4.0 fails on the first input too.

| events | per second of event time | worker heap | result |
|---|---|---|---|
| 1.5M (64 MiB) | 10 | 512 MiB | `state of 363 MiB exceeds the memory limit of 358 MiB` |
| 4M | 100 | 1,536 MiB | `FAILED` at 1,076 MiB |
| 1.5M | 100,000 | 512 MiB | `FINISHED`, with every event counted |

With events of 34 bytes, two stages sufficed, one of them with `every_window`.

**Cause**, from the code, without a heap profile. `RecordFilter` counts a record once, as its value plus a constant, and the source pushes up to a sixteenth of the limit
(`MemberBudget.computePushedInputBytes`). The receiver allocates a `TimeBucket` of at least 376 bytes per stage, key group and 32 ms. A sparse event has its own bucket in every stage.

**Not fixed.** No fix was tried. The source could charge a record for each edge and for its bucket, or defer records while the member's pending ones exceed their share.

**Workaround.** Backfill one stage at a time. With one of the three stages, the first input finished on real processes, and all 1.5M events were counted (one run).
The source's budget grows with the limit, so more memory helps only once the whole input fits: by calculation, at about 25 times its size for three stages.

**Test.** `SparseBacklogTest.backfillFitsWithThreeStagesAndSparseEvents`, an expected failure. The same backfill finishes with one stage, or with dense events.

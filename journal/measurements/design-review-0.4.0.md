# Design review and manual after release 0.3.0

A model that had written none of the code reviewed it. It read the comments of nearly all main classes, about fifteen classes whole, and the results of searches for
unused members, package cycles, names and diary comments. It did not review the protocols for correctness.

## Code

| subject | finding | change |
|---|---|---|
| constructors | `JobSpec.Source` had a second constructor with ten parameters, five of them longs, and 25 callers | `SourceBuilder` |
| second jobs | `LeaderAdminService` also made requests idempotent; `LocalCluster` also judged readiness; `WorkerConfig` read a system property | `RequestExecutor`, `ClusterReadiness`, `NodeAssembly` |
| cycles | none, but no test covered the module `cli` | `PackageCyclesTest` |
| "hold" | eight names meant a replica, a group member, an attempt or buffered data | renamed |
| one name, two classes | `LogPosition`, `Fault` | `RaftPosition`, `PlannedFault` |
| metaphors | `obstacle` | `waitReason` |
| unused members, diary comments | none | |
| repeated logic | `duplicates` listed 355 pairs, and marked 221 of them as boilerplate. Of the first 200 rows, those with at least four statements were read, unless they were tests that match only in shape. They are delegation, option declarations and test setup | none, beyond the builder |

Left as it is:

- "Slot" also names a cell of a hash table, in `operators` and the verifier. It is the standard term there, and no class uses both meanings.
- "Position" is always qualified in type names: `LogPosition` is a byte offset, `OutputPosition` a row time, `MetadataPosition` a command count.
- `SourceTask` has three jobs: fetching, retrying input that waits for a schema, and barriers. It was being changed for speed at the time.
- `ClusterReadiness` recognizes two waits of the coordinators by the text of their message. `CoordinatorStatus` should name the kind of wait.
- `ShardInfo`, `TopicInfo`, `JobSpec` and its `Window` keep a shorter constructor. Their parameters mostly differ in type.

## Manual

It went from 37,000 words to 24,000. About 1,400 words moved next to the tools that they describe, and the table of each promise's tests moved to
[the promise check](promise-check-0.3.0.md). Thresholds that only restated constants were cut, and the pages name their classes instead.

One statement was wrong: the coordinator's page gave consumer offsets a limit of 1,000 groups and 32 MiB, and the code has 64 MiB with eviction.

## As an operator

Eight nodes ran from the release archive with `node run`, at 1,000 events/s on a busy host.

| step | result |
|---|---|
| two of three log nodes killed for 45 s | `job status`, the page in Chromium and `/metrics` gave the delay and its cause; latency and input lag were unknown |
| they restart | `/ready` was 503 until their replicas had recovered. The disk forecast warned of 11 h, since it counted the backlog as growth; the manual now says so |
| a worker killed | the totals continued |
| two of three coordinators killed | the page said that timeliness is unknown, but called the survivor a standby of a dead node. Ratis announces only new leaders; the text is corrected |
| `cluster status` in the outage | nine lines for nine shards, in different word orders; equal shards now share a line |

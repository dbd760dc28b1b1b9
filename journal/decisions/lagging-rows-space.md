# Space for lagging rows

**Problem.** A live job copies its input into the changelog however far its rows lag, and [only rows release it](../bugs/log/bug-lagging-rows-changelog.md). The changelog took the space
that those rows needed, and the log then refused them.

| option | outcome |
|---|---|
| hold the watermark at a fixed lag | not built. One overloaded key group would delay every other key and stage, however large the disk is |
| fail the job at a changelog budget | not built. The contract says that producers are refused and the job keeps committing |
| count the changelog beyond the rows as unprocessed input | **kept.** It is the rule for a suspended job's input: each such byte reserves two more. Only whole segments count, so a job that keeps up reserves almost nothing |
| leave the changelogs out of the claim of a job's rows | **kept**, for a disk that is full anyway. Lagging rows also stopped waiting for unacknowledged changelog appends |

## Measurements

One worker and one log node, about 25,000 new keys of 200 bytes per second, and a 5 s window with a 1 ms slide and a `having`; one run each. The rows of both finished runs equalled a recount.

| case | 0.5.0 | now |
|---|---|---|
| `disk_limit: 160m`: shards when the producer was first refused | 139 MiB | 94 MiB; the job kept committing, and caught up |
| restart with a limit that is 90% used | no further row in the 25 s observed | rows continued, and after 70 s the changelog had shrunk from 43 to 7 MiB |

## Wrong guesses

- The reported stall did not repeat at `disk_limit: 160m` within 80 s. The producer was refused in time, and the few rows had not yet used the remaining space. Hence the second case.
- The first test had no lag, since a throttled key group still finishes one window end per grant.
- The search for the first unprocessed segment assumed that there is one. It ended log nodes with an empty replica, which the cluster simulation shows within a few seeds.

## What remains

Rows that need more than the free space still wait for it, like those of any job. `LaggingRowsTest` has both cases.

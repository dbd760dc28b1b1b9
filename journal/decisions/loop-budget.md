# One memory budget for each data loop

**Problem.** Limits applied to each job or key group, and nothing summed them. So restores, neighbouring jobs and longer ids failed jobs whose least memory was an eighth of the limit
(G47 to G49, G53 to G55). The one sum that existed was a loop over all key groups, for each key group (G58). [Long state](../../docs/long-state.md#memory-budget) has the result.

## Choices

| question | options | outcome |
|---|---|---|
| the totals | computed once per commit | not built: a restore commits after each response, so it would stay quadratic |
| | accounts for owned state and for copies, between which a replica moves | **kept.** A check reads three fields |
| the permits | one pool for the loop | not built: a canceled request has no callback to release its permit, and a job whose shard is unavailable would block its neighbours |
| | a pool for each job and attempt, with a share of the capacity | **kept.** It is discarded with the attempt. Only the first item of each job can exceed the sum |
| the hot set | divided by all key groups of the loop | not built: a neighbour with 4,096 empty key groups would make every run tiny, and each new id is tested against all runs |
| | divided by jobs, then by the job's key groups | **kept** |
| who learns of the pressure | a key group, at its next commit | not enough: one that has finished its restore has no commit until all have, and an idle job has none |
| | all key groups, whenever it rises | **kept** |
| stages under 5 minutes | a cold tier for all | not built: the main job's windows would pay for it in each barrier and restore |
| | a tier from 70% of the limit on | **kept.** Ids always have the object, without a store: one that was created within a pass could evict ids that the pass has not looked up |

Restores and barriers wait for runs, and runs only for earlier runs of their job, so no wait forms a cycle.

## What `RandomSpillTest` found in the first version

The tests of the known bugs all passed with it, but 5 of 13 seeds failed:

- A hot set far above its budget gave runs of up to 512 KiB more, whatever the limit. A run now fits its job's permits.
- Restores kept eight small requests in flight. But a response has at least one batch, and a larger worker has written larger batches. Two large requests overshoot less.
- Each job held its own sixth of the limit in waiting input ([hold-fails-many-jobs](../bugs/workers/bug-hold-fails-many-jobs.md)).

Seed 47 then showed that tiny runs, of five long ids, had twice the least memory in fixed sizes. A key group's hot set may now be as large as those, so they grow with the root of the ids. Merging runs would end that, and was not built.

## Measurements

One run each, on four cores of a busy host.

| case | before | now |
|---|---|---|
| 3.2M ids of four workers on one with 80 MiB | never | rows after 4 s |
| 32 stages of 256 key groups with windows of 5 minutes, 100 events/s: median and P99 | 4,420 ms and 20.7 s | 53 and 157 ms |
| 8 stages of 1,280 key groups | | 60 and 116 ms; with windows of 4 minutes 49 and 104 |
| traffic of an idle job with standby copies of spilled state | 7 to 10 MiB/s | 0.12 |

## Costs, and what remains

- No work was added for an event. A commit does a few more field reads for each key group. The main job was not timed at full size.
  At 50,000 events/s on one worker, alternately, its CPU was 7.3, 6.5 and 6.5 µs per event before, and 7.7, 6.7 and 8.1 with the first version. The host was overloaded, most in the last run, so a cost of a few percent is neither shown nor excluded.
- A job takes about 140 KB for its input and each key group of ids about 8 KB, however small the limit is, and the least memory has neither. So seed 61 of `RandomSpillTest` fails, with three jobs in 1.5 MiB; the other 39 of seeds 55 to 94 pass.
- A restore has a sixteenth of the limit in flight instead of 2 MiB for each key group. With 1 GiB that is 64 requests.
- A neighbour can now make a job spill, which then continues for as long as it has cold state.
- Unacknowledged appends, shuffle frames and corrections still have a sixteenth of the limit for each job.
- A job that ran with under twice its least memory is not promised to restore.

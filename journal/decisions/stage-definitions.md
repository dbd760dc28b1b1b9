# Each definition of a stage owns a range of window ends

Status: implemented. [The manual](../../docs/job-changes.md#updates) has the behaviour, and [the coordinator's page](../../docs/coordinator.md#former-stages) the steps.

## Problem

`job update` refused a new `having`, `where` or aggregate without a new topic. A stage that was removed or resized [lost its corrections](../bugs/job-updates/bug-uncorrected-former-stage.md).

Both had one cause, and so had many of the 45 bugs of job updates: a stage that an update removed existed only in the definition before the pending switch. Whatever it still owed had to hold that switch
open. That took a switch without an end, stages added to the previous definition, an end watermark in the bootstrap's unused fence, corrections inherited by a stage that was added again, and a notice in
the exceptions for what was still lost.

## Options

| option | result |
|---|---|
| a successor job that catches up and takes over the topics | rejected by arithmetic: a new threshold would wait for a read-back of 13 minutes of input in the main job, and double all state |
| a new stage for each `having`, on the old stage's changelog | rejected: it restores a whole window to change a filter, and a job has only 254 stage ids |
| let the old and the new stage write one topic at once, in one attempt | rejected: a partition has one row position, so each key group's new writer would have to wait for its old one, across members and bootstraps |
| **immutable definitions with ranges; an ended stage stays in the job's definition** | built |

The switch already finds a watermark that no partition has passed. At its end, one comparison of the two definitions records what has ended. So a definition that is replaced before its switch has
ended never applies, no stored end is ever pending, and a switch that 0.5.0 began ends by the same code.

A retired stage needs no window state, because corrections are a function of the changelog. So it can run on any member without a restore, and takes no slot.

## Lookups

A change of `sizes` could not contradict an answer, since `count_10s` has one meaning. A change of `where` can: the state is ahead of the rows, and the fence sees only rows. The switch of such an update
therefore moves to the bound that a former `retention` [already had](lookups.md#an-update-must-not-contradict-an-answer). Always adding 5 s would have been simpler, but would have delayed a
new `having` that follows within that time. The bound by the log's clock is valid only once the earlier attempts have ended, so the job first runs to the fence's watermark, and then to the bound.

## What the simulation found

Seeds change the rules of a stage up to six times during their faults. The recount takes each definition's range from the status, and requires that the ranges have no hole.

| seeds | finding | fix |
|---|---|---|
| 178 | a bootstrap failed for memory with rows in some partitions, and its stage was replaced. The next stage wrote the rest of that range, so one window end had two definitions. A change of `sizes` had the same fault in 0.5.0 | only a removal drops a failed stage. A replaced one waits for memory |
| 204, 341, 343, 372 | that fix let a changed stage start at the last end in its topic. But a `having` had ended within a stage that never wrote a row, so those rows were skipped | only the end of a whole stage counts |
| 3066 | a switch that was deferred for lookups also deferred a new schema. The watermark was held below its end, so 2,148 records with the new field were `malformed`, although the update had returned | settings switch at the fence's watermark, and only the stages wait. An update renews a deferred switch |

My wrong guess was that failed bootstraps needed no thought, because the manual already excused their removal.

After the first two fixes, seeds 401 to 1,400 passed.

Release 0.5.0 was killed with one job in a switch without an end, and another in a bounded switch. This code continued both, and all 18,488 rows equalled a recount by the reported ranges.

## Measurements

Three runs with 10,000 events/s, two workers and a spare one, one log node and one coordinator. The updates used the HTTP API, and librdkafka consumed the rows. **Nodes and clients shared two cores of a
host with a load average of 75**, so these are upper bounds for that rate. Times are from the request, in ms. `verify` found each run exact, across all eight definitions.

| update | first row after the switch | longest time without a row: changed topic | other topic |
|---|---|---|---|
| none | | 27 to 53 | 27 to 53 |
| `having`, 15 times | median 414; 187 to 1,314 | median 260; 178 to 1,046 | the same |
| `having`, with a worker killed 20 ms later | 1,296; 1,503; 1,908 | 1,279 to 1,891 | the same |
| `where`, with about 55 s of input to read back | 2,010; 2,376; 3,196 | 1,661 to 3,093 | 416 to 567 |

The first update of each run was its slowest. `benchmarks/rule-update` uses the command line, whose JVM start is in its times. On those cores its first rows took 2.9 to 9.5 s at 10,000 events/s, and a run at 20,000 was
overloaded, with 14.7 s. No run had idle cores or a high rate.

## Cost

The mechanism deleted five special cases, but the production code grew by about 500 lines, and by 250 for the status and the verifier. The deleted cases were small, and the new code also has what had not
existed: the retired task, a `having` for each range, the check of row formats, and the bound for lookups.

## Not built: the old definition stays until the new one is ready

A new `where` or aggregate takes effect at the update's watermark, so its topic has no row until the stage has read back. In the main job that is 13 minutes of input. The former stage could instead keep the
topic until the bootstrap has caught up, and hand it over at that switch. That needs a former stage with an open end and the slots of its successor, a bootstrap without rows, and a rule for an update that
comes in between. It would also make the watermark of a change depend on the cluster's speed, and break the documented rule for `sizes`. A new stage with a new topic remains the way to avoid the pause.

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

My wrong guess was that failed bootstraps needed no thought, because the manual already excused their removal.

## Cost

The mechanism deleted five special cases, but the production code grew by about 500 lines, and by 250 for the status and the verifier. The deleted cases were small, and the new code also has what had not
existed: the retired task, a `having` for each range, the check of row formats, and the bound for lookups.

## Not built: the old definition stays until the new one is ready

A new `where` or aggregate takes effect at the update's watermark, so its topic has no row until the stage has read back. In the main job that is 13 minutes of input. The former stage could instead keep the
topic until the bootstrap has caught up, and hand it over at that switch. That needs a former stage with an open end and the slots of its successor, a bootstrap without rows, and a rule for an update that
comes in between. It would also make the watermark of a change depend on the cluster's speed, and break the documented rule for `sizes`. A new stage with a new topic remains the way to avoid the pause.

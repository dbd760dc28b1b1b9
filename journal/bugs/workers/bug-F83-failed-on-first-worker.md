# F83: after its workers restarted, a job was placed on the first alone and stayed `FAILED`

**Found by** a model tester, who killed all five workers and started them together.

**Cause.** One worker had enough slots for all tasks. The state did not fit, and the coordinator took that for final, although it depends on the placement.

**Fix.** Workers mark a failure as one of memory. `LostWorkers` remembers how many workers the job had before a failure. On fewer, the job stays `RECOVERING`,
and is placed anew every 10 s, evenly over the usable workers.

**Limit.** The count is in the active coordinator's memory, so [a new leader assumes all registered workers](bug-failed-after-staggered-restart.md).

**Rejected.** Retrying every fatal failure on fewer workers: a job whose changelog is lost would never be `FAILED` while a worker is missing.

**Test.** `LostWorkersTest`.

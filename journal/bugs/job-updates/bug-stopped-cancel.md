# stopped-cancel: only a running job closed its open round (partly open)

**Found by** a model, while it fixed [cancel-drops-corrections](bug-cancel-drops-corrections.md).

| the job was | cause | fix |
|---|---|---|
| suspended | it had no tasks | it gets free slots for one attempt, which ends at its fence. That includes a job whose state must be rebuilt |
| in an update's switch | a deferral for lookups could move the end | the cancellation has a fence of its own. No stage follows it, so nothing is deferred |
| about to be suspended, or taking over a stage | the cancellation kept the running attempt, which did not know of it. Found in the code | the same fence restarts it |
| bootstrapping a stage | only the parent closed its rounds, and `reason` named no gap | the bootstrap closes them too, and the command waits for both |
| waiting for the log or its state | the stop timed out after 3 s | with a late record in its totals, it waits for 60 s |
| waiting for slots, or losing its workers during the cancellation | a job without tasks was stopped at once | it waits for slots within the same 60 s |
| `FAILED` | it got no attempt, because the memory limit fails whichever job reaches it | it gets one like a suspended job |

A suspended job's attempt could fail another job at that limit too, above all on its minimum of slots. An attempt that runs out of memory is now retried if it has overlapped another job's cancellation
(`Scheduler.lacksMemoryOfCanceledJob`). Requiring all slots instead would have dropped more corrections, and would not have bounded the memory.

`verify` skipped the closed round. It now compares it if the job's `reason` names no gap.

**Cost.** `job cancel` of a job that has ever had a late record takes a restore of its state if it is suspended or `FAILED`, and 60 s while its log is down or it waits for slots.
Another job on workers without spare memory can restart meanwhile, and wait up to 10 s for that.

**Open.** Only tasks can compute a correction, and a cancellation deletes the changelogs. So it must either wait without bound, be refused, or drop the round, if a stopped job finds no free slots, fails again or needs over 60 s.
The first two would leave a broken job that nothing removes, unless a new option gave consent. `reason` names the round, and `job resume` before `job cancel` closes it.

**Tests.** `CoarseSlideTest.cancellationWritesTheCorrectionsOfTheOpenRound` and `...OfABootstrap`, and `RecountTest.comparesTheLastRoundOnlyIfACancellationHasClosedIt`.
Every phase but `RUNNING`, and the bootstrap's test, was seen failing without its fix. `JobLifecycleTest.memoryOfACanceledJobFailsNoOtherJob` has the retry.
`CoarseSlideTest.cancellationWithoutFreeSlotsNamesTheOpenRound` and `cancellationOfAJobThatFailsAgainNamesTheOpenRound` are the expected failures.

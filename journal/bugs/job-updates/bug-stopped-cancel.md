# stopped-cancel: only a running job closed its open round (partly open)

**Found by** a model, while it fixed [cancel-drops-corrections](bug-cancel-drops-corrections.md).

| the job was | cause | fix |
|---|---|---|
| suspended | it had no tasks | it gets free slots for one attempt, which ends at its fence. That includes a job whose state must be rebuilt |
| in an update's switch | a deferral for lookups could move the end | the cancellation has a fence of its own. No stage follows it, so nothing is deferred |
| about to be suspended, or taking over a stage | the cancellation kept the running attempt, which did not know of it. Found in the code | the same fence restarts it |
| bootstrapping a stage | only the parent closed its rounds, and `reason` named no gap | the bootstrap closes them too, and the command waits for both |
| waiting for the log or its state | the stop timed out after 3 s | with a late record in its totals, it waits for 60 s |

`verify` skipped the closed round. It now compares it if the job's `reason` names no gap.

**Cost.** `job cancel` of a job that has ever had a late record takes a restore of its state if it is suspended, and 60 s instead of 3 while its log is down.

**Open.** A job without free slots has no tasks. A `FAILED` job gets no attempt on purpose: the memory limit fails whichever job reaches it, so a cancellation could fail another one.
`job resume` before `job cancel` closes its round. In both cases `reason` names the round.

**Tests.** `CoarseSlideTest.cancellationWritesTheCorrectionsOfTheOpenRound` and `...OfABootstrap`, and `RecountTest.comparesTheLastRoundOnlyIfACancellationHasClosedIt`.
`CoarseSlideTest.cancellationWithoutFreeSlotsNamesTheOpenRound` is the expected failure.

# A backfill that continued after an accepted loss emitted resent events again

**Found by** a model tester. A backfill finished, its input lost 20 records, and it continued as a live job. The application sent them again, and all 20 ids were emitted twice.

**Cause.** A backfill's `InputLoss` only shortens its input. It has no end of rows, so [no record expired as a possible repeat](../bridges/bug-import-repeats-after-loss.md). The live job rebuilds its ids from the remaining input.

**Fix.** A loss that takes records below a backfill's end offsets marks its checkpoints. The continuation then adds a pending loss, which its fence completes as for a live job.

**Rejected.** Doing that after any loss in the topic would expire late events although no lost record has a row. The committed offsets cannot decide it, since a checkpoint may be older than its commit.

**Cost.** With `emit: every_window`, the rows end one window after the last event. After such a loss, new events up to that time [were `expired`](bug-continued-backfill-after-loss.md) instead of `late`.

**Test.** `ResentInputTest.backfillThatContinuesAfterTheLossEmitsEventOnce`.

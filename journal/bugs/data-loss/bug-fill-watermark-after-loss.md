# After an accepted loss, a fill has other watermarks than its job (partly open)

**Status: closed in 0.6.0.** A job now [ends at an accepted gap](../../decisions/successors.md), and its successor recounts the surviving input. The rest describes 0.5.0.

A tester sent events that were up to 7.5 s old just after an accepted loss, and then added stages. A stage that was added again lacked or changed 2,009 of about 8,000 rows, and a new one had 544 wrong rows.

**Cause.** `SourceCheckpoint.addLoss` rewinds the offset, and keeps the watermark state that the lost batches and log events built. A fill computes that state from the surviving log.
A record can thus be on time in the job, and late or expired in the fill. The hold that differed in the tester's run is not identified.

**Fix.** If a job's checkpoint has reached the loss, the coordinator keeps its state as a `GapState` prefix, also in the job's fills. A reader that reaches that offset, or starts at the gap,
continues with that watermark state and clock. The job itself behaves as before. The tester's case now has no wrong row, also with a killed coordinator and worker,
a suspended job, two copies, or lost changelogs.

| rejected | why |
|---|---|
| reset the watermark state at the gap | it ends the holds for producers that are still retrying, and changes the classes of stored input |
| let the job compute the state from the surviving log | without the lost holds, a committed record may get an effective time above the commit, and be counted twice |
| replay unique rows beyond the loss | it corrects only records whose effective time is later in the fill, and needs a unique topic |

**Cost.** Each loss adds one reader state to the checkpoint of each partition of its shard, for the life of the job.

**Open.** If all jobs' checkpoints exceed 11 MiB, which takes about 190,000 pairs of a producer and a partition, no `GapState` is kept. It could make jobs fail for good at the limit of 44 MiB.
By the code, a fill that runs during the loss also keeps its own lost holds if its checkpoint has reached the loss and its job's has not. That was not reproduced.

**Wrong test.** The former expected failure could never pass. Its reference stage changes its size, so it is filled too: the test expected that fill's wrong count of 2 for three events,
and compared the added row with a row of the former size.

**Tests.** `ResentInputTest.addedStageHasTheEffectiveTimesOfItsJobAfterTheLoss` and `MetadataStateMachineTest.lossRecordsAGapStateAndRemovesThoseAtLaterOffsets`.
`lossRecordsTheGapStateOfALargeCheckpoint` is the expected failure.

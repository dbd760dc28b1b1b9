# After an accepted loss, a fill has other watermarks than its job (open)

A tester sent events that were up to 7.5 s old just after an accepted loss, and then added stages. A stage that was added again lacked or changed 2,009 of about 8,000 rows, and a new one had 544 wrong rows.

**Cause.** `SourceCheckpoint.addLoss` rewinds the offset, and keeps the watermark state that the lost batches and log events built. A fill computes that state from the surviving log.
A record can thus be on time in the job, and late or expired in the fill. The hold that differed in the tester's run is not identified.

These fixes were considered. None was implemented.

| fix | obstacle |
|---|---|
| reset the watermark state at the gap | it ends the holds for producers that are still retrying, and changes the classes of stored input |
| let the job compute the state from the surviving log | without the lost holds, a committed record may get an effective time above the commit, and be counted twice |
| replay unique rows beyond the loss | it corrects only records whose effective time is later in the fill, and needs a unique topic |

The next one to try is to store the job's watermark state with the `InputLoss`, so that every later reader adopts it at the gap. That changes the stored format.

**Test.** `ResentInputTest.addedStageHasTheEffectiveTimesOfItsJobAfterTheLoss` is the expected failure. Its lost hold is that of a progress header.

# verify-late-repeat: `verify` accepts a possible repeat that is reported as late (partly open)

**Status: closed in 0.6.0.** A job now [ends at an accepted gap](../../decisions/successors.md), and its successor recounts the surviving input. The rest describes 0.5.0.

It remained from [the recount's rule for possible repeats](bug-verify-possible-repeat.md). It shows only with constructed rows; no job is known to write them.

**Cause.** The recount accepted `expired` for a late record after a loss, but never required it.

**Fix.** In a partition, the limit of possible repeats never decreases. So a `late` record is a `WRONG_EXCEPTION` if an earlier record with at least its event time has expired as one.

**Open.** No check of the topics can cover the other records. The limit is the end of the job's rows when the loss was accepted, and only the job's checkpoints have it.
A job that was suspended before the record's event time rightly reports it as `late`, and an idle job that ran must expire it. Both have the same input, and the same earlier rows.
If the record does repeat a retained row, that is a mismatch already.

**Tests.** In `JobOptionsRecountTest`: `lateRecordMustFollowTheEventTimesOfEarlierPossibleRepeats` and `lateRecordThatRepeatsARowIsAMismatch`. `firstPossibleRepeatMustNotBeLate` is the expected failure.

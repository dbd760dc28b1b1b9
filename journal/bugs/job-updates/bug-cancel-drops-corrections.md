# `job cancel` dropped up to one slide of corrections

- **Found by** a model tester: with `slide: 1h`, 20 of 20 rows below `committed_watermark` had neither a row nor a correction.
- **Cause:** the job ended inside a round, which only its end makes due.
- **Fix:** the last attempt treats the job's end as the end of each round (`Bounds.closesRounds`), and corrects no row after it. The cancellation waits for that attempt's commit.
  A suspension must not do that, because the round's later records would need a second correction at the same position.
- **Same kind:** [stopped-cancel](bug-stopped-cancel.md).
- **Test:** `CoarseSlideTest.cancellationWritesTheCorrectionsOfTheOpenRound`.

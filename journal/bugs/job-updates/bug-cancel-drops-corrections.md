# `job cancel` dropped up to one slide of corrections

- **Found by** a model tester: with `slide: 1h`, 20 of 20 rows below `committed_watermark` had neither a row nor a correction.
- **Cause:** the job ended inside a round, which only its end makes due.
- **Fix:** the last attempt treats the job's end as the end of each round (`Bounds.closesRounds`), and corrects no row after it. The cancellation waits for that attempt's commit, for up to 20 s.
  A suspension must not do that, because the round's later records would need a second correction at the same position. For the same reason it is off while an update's switch can still move the end.
- **Open (stopped-cancel):** a job without tasks writes nothing. Its `reason` names the round, as it does after the timeout. Running it once more would need free slots.
- **Test:** `CoarseSlideTest.cancellationWritesTheCorrectionsOfTheOpenRound`; `cancellationOfASuspendedJobNamesTheOpenRound` has the expected failure.

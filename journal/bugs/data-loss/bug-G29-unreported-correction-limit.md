# G29: a successor omitted corrections without a Coverage line

- **Found by** a model tester. 402 rows stayed wrong.
- **Cause:** the line was only for rebuilt jobs, and vanished after `max_lateness`.
- **Fix:** `MissingInput` derives it from the range, for every definition, and it stays. The corrections are still withheld: without the watermark's history, a held backlog would count as expired, and they could lower right rows. See [read-ranges](../../decisions/read-ranges.md).
- **What a fix needs:** a correction depends on the ids of one `retention` before its window, so no rule can derive it from input that lacks them. A successor could take them from its predecessor's changelogs, as [G26](bug-G26-false-overlap.md) would need too. Not built. A rebuild has lost those, so no fix exists there.
- **Test:** `ReadRangeTest.successorNamesTheRowsThatItCannotCorrect`, `RandomRangesTest`. `ReadRangeTest.successorCorrectsARowBeforeItsStart` is the expected failure for the withheld corrections.

**Why retained input cannot suffice.** Take two runs with the same retained input, whose late record has the id `x`. In one, deleted input has a copy of `x` with an earlier event time, within `retention` of it.
The right result is no correction there, and a correction in the other. A job that reads only retained input does the same in both, so it is wrong in one.
It could assume that ids do not recur, but then writes a wrong correction where it now names a missing one. Only stored ids separate the runs, and restoring them into a successor is the new design of G26.

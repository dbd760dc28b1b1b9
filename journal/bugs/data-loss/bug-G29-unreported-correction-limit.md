# G29: a successor omitted corrections without a Coverage line

- **Found by** a model tester. 402 rows stayed wrong.
- **Cause:** the line was only for rebuilt jobs, and vanished after `max_lateness`.
- **Fix:** `MissingInput` derives it from the range, for every definition, and it stays. The corrections are still withheld: without the watermark's history, a held backlog would count as expired, and they could lower right rows. See [read-ranges](../../decisions/read-ranges.md).
- **What a fix needs:** a correction depends on the ids of one `retention` before its window, so no rule can derive it from input that lacks them. A successor could take them from its predecessor's changelogs, as [G26](bug-G26-false-overlap.md) would need too. Not built. A rebuild has lost those, so no fix exists there.
- **Test:** `ReadRangeTest.successorNamesTheRowsThatItCannotCorrect`, `RandomRangesTest`. `ReadRangeTest.successorCorrectsARowBeforeItsStart` is the expected failure for the withheld corrections.

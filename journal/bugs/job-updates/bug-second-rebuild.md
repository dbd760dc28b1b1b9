# second-rebuild: a job that 0.6.0 rebuilt gets no `Coverage` line at its next rebuild (open before the finalization)

Found by reading the code, while [reset points](../../decisions/watermark-resets.md#input-from-before-the-finalization) were designed.

**How it shows.** Release 0.6.0 rebuilds a job's state without a check of the watermark. If the job is rebuilt again before its read-back has reset points, it reads all input, and may then
classify records differently from its earlier rows. No line says so. An added stage gives that line.

**Cause.** The second rebuild overwrites `startMs`, the only record of the unchecked start, before its readers find the read-back ambiguous.

**Fix, at cluster version 8.** The second rebuild stores `formerRowsMayDiffer` if its own read-back has no reset points either (`InputRange.recordUncheckedRebuild`). The line is needless if that read-back reaches the beginning of the input.
Before that version the metadata can get no such field.

**Test.** `ReadBackTest.readerOfAllInputSaysThatItMayDifferFromAnUncheckedRebuild`, with an expected failure before the finalization.

**Why it stays open before the finalization.** After the second rebuild has begun, a job with an unchecked first rebuild and a job without one must get different lines, so one bit has to be stored.

| storage | outcome |
|---|---|
| a new field, or a new value of `ReadBack` | 0.6.0 must still read the metadata |
| `ReadBack.INCOMPLETE` at the second rebuild | that value turns off the check and the read of all input, so the job would trade right rows for the line |
| no bit: the line for every rebuild that reads all input | wrong for every first rebuild, which is exact |
| the coordinator's memory, until the check has ended | lost at a change of the coordinator, which a rolling upgrade always has |

These were examined in the code, and not built.

# second-rebuild: a job that 0.6.0 rebuilt gets no `Coverage` line at its next rebuild (open)

Found by reading the code, while [reset points](../../decisions/watermark-resets.md#input-from-before-the-finalization) were designed.

**How it shows.** Release 0.6.0 rebuilds a job's state without a check of the watermark. If the job is rebuilt again before its read-back has reset points, it reads all input, and may then
classify records differently from its earlier rows. No line says so. An added stage gives that line.

**Cause.** The second rebuild overwrites `startMs`, the only record of the unchecked start, before its readers find the read-back ambiguous.

**What a fix needs.** A stored mark that outlives the rebuild. The metadata can get no field before cluster version 8, when most such rebuilds happen. Not attempted.

**Test.** An expected failure in `ReadBackTest.readerOfAllInputSaysThatItMayDifferFromAnUncheckedRebuild`.

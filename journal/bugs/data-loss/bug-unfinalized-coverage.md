# unfinalized-coverage: a successor or a rebuilt job said that its rows may differ, with all input retained

**Found by** `RandomRangesTest`: seeds 100690 and 100735 of the 831 from 100000 on, and later 700115, 700405, 700905, 701715 and 701860. All run before the finalization.
The line was needless: in each seed, the rows, corrections and lookups equal the recount, which the test compares first.

**Cause.** Before cluster version 8 the watermark has no reset points, so a read-back fails its check, and the job stores `ReadBack.ALL`. But no member checks a read-back that begins at offset 0 in every partition.
A successor or a rebuild (700405) on such a young topic had read all input, and still stored `CHECKED`, as release 0.6.0 does after a start that it has not checked.
A stage that was added or changed later read all input, and `StageBootstraps.startStages` took the job's own start for an unchecked one.

**Fix.** If the first commit of such a job has only offsets of 0, the job starts again with `ALL`, as it does on an older topic (`InputRange.hasUnrecordedFullReadBack`). That needs no new field, and 0.6.0 knows the value.
A job whose `start_from` precedes the reset points [keeps its line](../../decisions/watermark-resets.md#input-from-before-the-finalization), since the metadata does not show which release has started it.

**Cost.** One more restart, right after the first commit, for a successor or a rebuild whose read-back begins before both the finalization and the topic's first record.

**Rejected.**
- Storing `ALL` without a restart ends `Job.checksStart`, during which the coordinator limits corrections and withholds lookups.
- The coordinator cannot compare the read-back with the time of the topic's first record, which neither the metadata nor a `ShardReport` has.

The first guesses were that repeated losses were needed, and that a fix needed a new stored bit.

**Tests.** `RandomRangesTest.stageAddedToASuccessorBeforeTheFinalizationIsExactWithRetainedInput`, the seven seeds, and `ReadBackTest.readerOfAllInputAgreesWithARebuildFromTheFirstOffset`.
`ReadBackTest.readerOfAllInputSaysThatItMayDifferFromAnUncheckedRebuild` had used this bug to get the metadata of 0.6.0, and now stores that itself.

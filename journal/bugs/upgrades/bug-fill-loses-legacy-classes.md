# After an upgrade from 0.2.0, an added stage counted records that had been malformed (closed)

A model tester found it on real processes: two added stages counted 1 and 11, and the identical older ones 4.

**Cause.** In 0.2.0, a record without a window key was malformed. The end of that rule was only in the source's checkpoint, and a fill or a rebuild did not copy it.

**Fix.** They copy it. That alone would be wrong: the rule looked at the reader's own stages, so a fill would drop the events without an added key, and keep those without
a former one. The upgrade therefore stores the job's stages (`DecodingRules.legacyStages`), and `LegacyKeyCheck` uses those.

**What failed.** The first version stored every completed stage. The next model tester added a stage under 0.4.0, and a later fill dropped the valid records of 0.2.0 that
lacked its key. If a later release has run the job, only the stages of its submission are stored now (`DecodingUpgradeTest`).

**Cost.** Input from before the upgrade is decoded twice. The metadata's version is 6, within stored format 6.

The second version missed a stage of the submission that a later release had removed or resized. Its output topic identifies it: a submission creates the exceptions topic last,
and topic ids ascend (`legacyInputNeedsTheKeyOfARemovedStage`, `legacyInputNeedsTheKeyOfAStageWithUpdatedSizes`).

**Open (legacy-stage-keys).** The metadata does not say from when, or whether, these keys were required:

- that of a stage that 0.2.0 removed, or whose topic was deleted after its removal. No record of it exists;
- that of a stage that 0.2.0 added and a later release removed or resized. Its start was overwritten.

Only the `malformed` rows in the exceptions topic tell. Reading those was not attempted; they have their own retention, and every source would need all partitions.

A stage that 0.2.0 added also stays unknown if 0.3.0 or 0.4.0 has run the job. A start more than one window before the checkpoint's `legacyClassesUntil` suggests 0.2.0.
That rule was not implemented: a stage that a later release adds again starts at its emit position, which may be as early, and a wrong guess drops valid records.

**Test.** `DecodingRulesTest.restartedReaderOfALegacyJobRequiresTheFormerWindowKeys`.

**Closed in 0.6.0.** `LegacyKeyCheck` [is deleted](../../decisions/deleting-legacy-rules.md). An added stage has the rows of a new job (`DecodingRulesTest.addedStageOfALegacyJobClassifiesStoredInputAsANewJobDoes`).

# F43: a stage that was added after a continuation had a gap

Model testers found it. 201 of 547 rows were missing after a change of `sizes`, although all input was retained.

**Cause.** A fill did not know the backfill's end offsets, and treated that input as deleted.

**Fix.** A new fill inherits the end offsets and input losses from its parent's checkpoints (`Change.InheritCheckpoints`).

**Test.** `UpdatedSettingsTest.stageThatIsAddedToAContinuedBackfillCountsItsUnorderedInput`.

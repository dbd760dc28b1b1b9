# G10: one denial made a schema id missing for records that were not read yet

**Found by** a model tester (`endpoints/missing-id-after-continuation`): 20 valid records were `malformed`.

**Cause.** The range in which every unknown id counts as missing was derived from the committed watermark, as if that were an append time up to which the job had read. A continued backfill's watermark is ahead of the clock.
The same mistake was at the other end: the watermark of a bridged job with `start_from` can be far before its read-back, so the range covered input that it had skipped, and that an added stage may read.

**Fix.** The range ends at the smallest clock of the committed checkpoints, and begins at the read-back at the earliest.

**A wrong guess.** Event times in the future were expected to put a bridged watermark ahead of the clock too. They do not, since a batch's progress is limited by its append time.

**Test.** `SchemaRegistryTest.denialDoesNotExtendToAWatermarkThatIsAhead` and `denialDoesNotExtendToInputThatTheJobHasNotRead`.

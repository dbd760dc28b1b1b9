# G41: a disk that state had filled did not recover by a shorter retention

**Found by** a model tester (`maintenance/full-disk-state-never-shrinks`): 140 s after the update, the changelogs had not lost a byte.

**Cause.** The former settings apply until the watermark has passed the switch by one round of corrections, or by 5 s after a lookup. The refusal held the watermark, and only the watermark moved the pins.
The ids' pin did move without a lookup, but a small window changelog pinned the same segments.

**Fix.** Obsolete state counts in no claim, and batches that no pin covers are erased while space is short. A topic that is refused for its held input gets a little more space every 30 s. See [the design](../../decisions/remedies.md).

**Tests.** `DiskSpaceTest.topicThatIsRefusedForItsUnprocessedInputGetsBoundedRetries`, `StateDiskSpaceTest`, `RandomRemediesTest`.

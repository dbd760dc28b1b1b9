# K20: above 64 MiB, acknowledged consumer offsets were dropped

**Found by** reading; the manual stated it as a limit.

**Cause.** A commit that crossed the limit deleted the offsets of the groups with the oldest commits.

**Fix.** That commit is refused with `INVALID_COMMIT_OFFSET_SIZE`, and the coordinator logs the cause. Commits that add no bytes still succeed.

**Cost.** Nothing removes unused groups. At the limit, an operator must delete some.

**No fix is possible** for the entry's other part. Only the coordinators store offsets, so after the loss of all their disks the backup is the newest record. `force-recovery` reports that loss.

**Tests.** `TopicCommandsTest.newGroupsCommitAtAnyCountAndTheByteLimitRefusesOnlyGrowth`, which replaces the test of the eviction, and `SizeLimitsTest`.

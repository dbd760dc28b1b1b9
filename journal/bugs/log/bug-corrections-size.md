# corrections-size: one row topic keeps all of its job's corrections (open)

**Found by** a model, while it fixed [G79](../upgrades/bug-G79-upgrade-adds-unbounded-topic.md).

**How it shows.** One row topic deletes rows by its size limit, and another stays below its own. The corrections of the deleted rows are kept for the other topic's retention.

**Cause.** A job's stages share one corrections topic, whose partitions each have one start offset.

**Test.** An expected failure in `JobUpgradeTest.correctionsExpireWithTheRowsOfTheirOwnTopic`. It passes if both topics reach their limits.

# `possibly the last second` could understate a loss

**Found by** a model tester, as a lead.

**Cause.** A shard commits without the coordinators. If its lost replicas did so for an hour while the surviving one was down, no node knows of that hour.

**Fix.** The coordinators cannot know when a replica stopped, so the report adds the true bound: the time of the last surviving entry.

**Test.** `ShardLossTest.approvalFetchesTheEndOffsetsOfAShardWithManyPartitions`.

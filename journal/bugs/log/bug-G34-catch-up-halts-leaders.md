# G34: a paused log node halts both healthy ones when it resumes

**Status.** Fixed.

**Found by** a model tester, with `findings/storage/catch-up-halts-leaders`. With 450 topics, each leader read and queued 1 MiB for each of 675 shards after the reconnect.

**Cause.** The limit for a peer applied only to a shard that already had 1 MiB unsynced, because only its own acknowledgement resumed a shard. Running reads were not counted. A follower that answers but syncs nothing got as much from the cache.

**Fix.** `FollowerLink` reserves each chunk from one of the peer's two budgets, and holds it until the follower has synced it. The budget resumes waiting shards in turn. Copies by new leaders and repairs, and the reads that serve them, have budgets too. See [the decision](../../decisions/log-read-budgets.md).

**Tests.** `ReplicationChannelTest.followerThatSyncsNothingGetsBoundedEntriesOfManyShardsAndThenCatchesUp`, from the disk and from the cache.

**Rejected.** Exempting live entries: the follower holds them until its sync, so hundreds of shards would exhaust its memory.

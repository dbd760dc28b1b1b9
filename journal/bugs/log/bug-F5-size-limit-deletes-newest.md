# F5: `--retention-bytes` deleted a busy partition's newest records

**Found by** a model tester: half of the newest 20 MiB were deleted under a limit of 30 MiB.

**Cause.** The limit was divided among the topic's shards by their sizes, whatever the age of their batches. A shard with old data kept its part for ever.

**Fix.** Each leader reports lower bounds of its bytes since some times, about one for each segment. A batch expires only if those, with its own shard's newer batches, amount to the limit (`TopicSizeLimit`).
A missing or outdated report only keeps more.

One cutoff time for all shards was the first design. It is exact only to a segment, also for a topic whose other shards are idle, so the own shard is searched by bytes instead.

**Cost.** A topic with several shards may keep about an eighth more than its limit. Large segments [need samples](bug-size-limit-per-shard.md).

**Test.** `TopicRetentionTest.topicLimitDeletesTheOldestBatchesOfWhicheverShard`.

# An output with a short retention filled the heap for segment summaries

**Found by** a model, in the code.

**Cause.** Only a sealed segment can be rewritten. So an expired record sealed the open one every 5 to 10 s, and the job's other outputs kept each for days. Once their summaries had filled the shard's part of the pool, the job waited.

**Fix.** While that part is scarce, an erasure seals a segment at most once an hour. The records are unreadable on time, but stay in the files for up to that hour.

**Not built.** Erasing within the open segment, or merging sealed ones, would keep both promises. Either changes how replicas address their files.

**What remains.** The leader decides by its own heap, so a follower with a smaller one can still fill it.

**Test.** `IndexMemoryTest.outputWithAShortRetentionLeavesSpaceForTheSummariesOfItsShard`.

**Open as short-output-retention.** While a log node's heap for summaries is scarce, expired records stay in its files for up to an hour longer. A follower with less heap than its leader can still fill it. That test has an expected failure for followers with less heap.

# A fetch whose disk read hung was never answered

**Found by** a model tester. The leader's disk reads blocked, and another replica led after 3.4 s. A default librdkafka consumer got its first record only after its request timeout of 60 s.

**Cause.** Only the disk's callback completed a read. The end of a term failed the requests that waited for a commit, but not those that waited for a read.

**Fix.** A leader tracks the reads of Fetch and ListOffsets requests in `ClientReads`, and fails them with `NOT_LEADER` when its term ends. A result that arrives later is released.
On real processes, the first record now arrives after 3.3 s.

**Limit.** If no other replica can lead, the fetch still waits for the disk. That breaks no promise: the shard then has no readable leader, and the client retries after its own timeout.

**Test.** `DamageTest.leaderChangeAnswersHungReadsExactlyOnce`.

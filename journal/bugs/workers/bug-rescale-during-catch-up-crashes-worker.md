# A rescale during a catch-up exhausted a worker's heap

**Found by** a model tester. An update from parallelism 1 to 3 of a lagging job with about 35 MiB of state ended a worker with a heap of 96 MiB.

**Cause.** A replica outlives its attempt, and its `TierConnection` kept that attempt's listeners until another user attached. A former owner that became a standby copy
got none while the member was catching up. The listeners refer to the whole closed `GroupMember`, whose memory had left the loop's account.
In a heap dump of 90 MiB, the account had 35 MiB. The closed member had 9 MiB of buffers, and retained 18 dropped replicas, of about 20 MiB.

**Fix.** Closing a `ChangelogFetcher` detaches its replicas, which drop their callbacks. The end of an attempt also clears the queues of its permits, since a replica may keep a permit.

**Test.** `EndedAttemptMemoryTest` counts the reachable tasks after each rescale and after a suspension: 16 for 8 before the fix.

**Wrong guess.** Missing backpressure of window entries did not cause the crash. It explains [the failure](bug-lagging-rows-fail-job-without-commits.md) that the same runs showed.

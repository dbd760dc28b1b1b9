# The scrubber's and retention's reads have no budget

**Status.** Fixed. It was not shown on real processes.

**Found by** the author of the [read budgets](../../decisions/log-read-budgets.md), by reading the code.

**Cause.** Each replica could have such reads in flight, each as large as an entry, and nothing summed them. After a pause of a minute, all scrubbers of a node start together.

**Fix.** `BackgroundReads` reserves them from one budget. Reads from the cache allocate nothing, and do not wait.

**Cost.** With 512 MiB, the scrubbers of 64 replicas read at a time. So on a disk whose reads hang, the other replicas notice that only with a client's read.

**Test.** `ReplicationChannelTest.backgroundReadsOfManyShardsHaveABoundedTotalAndThenContinue`. Without the fix, all 20 replicas read at once.

# Lagging window key groups fetched and queued without a common limit

**Found by** a model that read the code.

**Cause.** Each `DeferredKeyGroupTask` fetched 1 MiB at a time, and queued and applied a 256th of the limit ahead, however many a loop had.

**Fix.** The key groups of a loop share a sixteenth of the limit for each of these, and a fetch needs a restore's permit.

**Test.** `WindowMemoryLimitTest.unspilledEntriesAreRestoredOnASmallerWorker`.

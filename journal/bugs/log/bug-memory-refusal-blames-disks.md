# A refusal for memory blames the disks

**Status.** Fixed before its release.

**Found by** the author of the [index budget](../../decisions/log-index-budget.md), and by a model tester whose topic was refused while `cluster status` showed nothing.

**Cause.** The refusal reused `NO_SPACE`, with its message, and only the node's own log named the heap.

**Fix.** `Status.NO_MEMORY` has its own message, as has `TOO_MANY_PRODUCERS` for a shard's fixed limit, with the same retriable Kafka code. A replica reports the full structure in its `ShardReport.detail`, which needs no new field, and the status of a delayed job quotes it.
The watermark's hold is still `no_space`, because that enum is stored.

**Tests.** `LogHeapStatusTest`, and the details in `IndexMemoryTest`.

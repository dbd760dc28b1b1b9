# G36: pinned input of a topic with a size limit halted the log nodes

**Found by** a model tester. A suspended job pinned 905 MiB in 13,900 segments of 64 KiB, and the log nodes ran out of 512 MiB of heap.

**Cause.** Segments were sized by the topic's limit, whatever a pin kept. Each one kept 24 bytes for every partition of its shard. A short retention did the same by time.

**Fix.** A segment grows to a 32nd of the retained log, in bytes and in time, and to four times its snapshot. Summaries are packed, and share equal blocks with their neighbours. They count in a pool of the node,
and a shard that fills its part is refused. See [the design](../../decisions/log-index-budget.md).

**Test.** `IndexMemoryTest.pinnedInputGetsLargerSegments` and `shardWhoseSummariesFillTheirPoolIsRefusedUntilRetentionFreesThem`. The reproduction stored 1,050 MiB in 467 segments.
The 13,937 segments of 0.6.0 started in the same heap, with 39 MB of live objects.

**What failed.** The test's case with a size limit first passed without the fix: the limit came after the election, so the only segment kept its 64 MiB.

**A related lead.** An output with a retention of 2 s starts a segment every 10 s, so that its records can be erased. One older record in the exceptions topic keeps all of them, for 24 h by default.
Measured: 6 more segments a minute in that shard, and none without such a record. They now count in the pool, so the job waits where the nodes would have halted. Merging erased segments would need a new format.

# continuation-bounds: a continuation's suspension of limits can be wrong (open before the finalization)

**Found by** a model, while it fixed [continuation-ignores-disorder](bug-continuation-ignores-disorder.md).

**How it shows.** The first two cases leave rows wrong after all corrections. In the third, a reader lacks unique rows.

**Cause.** See [watermark jumps](../../decisions/watermark-jumps.md#what-remains).

| case | cause | expected failure in `ContinuationRecountTest` |
|---|---|---|
| before `cluster finalize-upgrade`, the backfill is submitted during a hold of over 87 s, by default | the jump's start allows for one fault's hold, but a backlog holds the watermark longer | none |
| before `cluster finalize-upgrade`, a bridge's progress is behind its last events | the backfill's checkpoint lacks the progress | `eventsAfterTheProgressOfABridgeAreCounted` |
| a reader is submitted before the finalization, and its ids recur | its jumps are stored as a longer former retention, which also selects the canonical copies | `readerKeepsRecurringIdsOfTheBackfill` |

**Fix of the first case, at cluster version 8.** The backfill's checkpoints bound the hold (`BacklogBound`): they have the start of a fault of over 1 s, and follow the event times of its backlog.
A fault may also have begun after the last batch, so the ordinary bound counts from that batch instead of the submission.

**A second cause,** found by the new case that is submitted 40 s into the backlog: 6,380 records expired although the bound was right. The continued job reads the backfill's input without late records,
so its [reset candidate](../../decisions/watermark-resets.md) saw no backlog, and replaced the state that held for it. Each state now classifies those batches by its own watermark.

**Only some shards down.** The bound was suspected there, and is right: every shard stores a fault of its topic, so the other partitions' checkpoints have its start. That test found a third cause, though.
During the wait, the holds saw each record with the continuation's watermark, and so as late. A backlog that began or went on then lost its hold, and its records after the wait were late and not corrected: 32 wrong rows.
From the first reset point on, each state now classifies every batch by its own watermark (`ResettingWatermark.addMirrors`). Earlier input keeps the rules of 0.6.0, which a replay needs.
A wrong guess: a case with 5 s of silence before the backlog still failed, but a live job had let those records expire too. The test now checks that reference for both reasons.

| rejected | why |
|---|---|
| run a `LiveWatermark` in the backfill | exact, but its state has 120 bytes for each producer, and every deferred range keeps a checkpoint |
| the oldest event time of the last batches | a history that is loaded just before the backfill would make every continuation read all input |

**Cost.** A backfill's checkpoint has about 35 more bytes for each partition. The continuation of a topic that was idle before the submission corrects records that are later by that idle time.

**Test.** `backlogOfAnOutageIsCountedIfTheBackfillIsSubmittedDuringIt` submits the backfill before the backlog, at its beginning and 40 s into it. `backlogOfOneShardIsCountedIfTheBackfillIsSubmittedDuringIt` has the single shard. The other cases pass at cluster version 8.

**Why the rest stays open.** A backfill that has finished before the finalization has stored neither the progress nor the hold, so only reading its input again with a live watermark could find them, before the continuation's limits are stored.
That is a new kind of attempt. A reader from before the finalization has one list of retentions, which 0.6.0 applies to expiry and to the choice of copies alike, so it cannot suspend only the first.

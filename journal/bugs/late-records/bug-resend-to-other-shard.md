# A lost event that was sent again to another shard was emitted twice

**Found by** a model tester, who attacked [the fix for resent events](../bridges/bug-import-repeats-after-loss.md). One of two input shards lost its end, and the application sent the lost events to the other.
The unique topic had 75 to 124 ids twice.

**Cause.** Only the partitions of the lost shard got an `InputLoss`, and only a record after an offset gap could be `expired`. Elsewhere the copy was `late`, and the job lacked the ids after its last commit.

**Fix.** Every other partition gets an `InputLoss` with `NO_LOST_OFFSET`, which moves neither its offset nor its watermark. There, a record from before the end of the job's rows is `expired` if its watermark
has reached that end. Such a record has no row yet. A record with a lower watermark may have one, so a replay keeps its class.

**Rejected.** The intact shard's end offset cannot be the bound: that shard accepts resent records before the loss is accepted.

**Cost.** In intact partitions too, a late event from before the loss that is no copy gets only an exception row.

**Two lost shards.** A model's review found that a partition's own pending loss absorbed that of the other shard. So a copy that had reached the second shard before its loss was emitted again.
Pending losses now merge only if both or neither have a lost offset.

**Tests.** `ResentInputTest.eventIsExpired`, `copyThatPrecedesTheLossOfItsOwnShardIsExpired` and `BridgeProgressTest.intactPartitionExpiresOnlyRecordsWithoutRows`.

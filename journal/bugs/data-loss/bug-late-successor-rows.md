# late-successor-rows: the old topics get rows after `overlap_until_ms` (open)

**Found by** a model, while it designed [successors](../../decisions/successors.md#open).

**How it shows.** The workers and the log nodes are cut off from the coordinators when a loss is accepted. The old job continues to write rows. The documented splice stays right, since it uses only `overlap_from_ms`.

**Cause.** `overlap_until_ms` is the time of the approval, but the old job ends only when the leaders of its output shards have the fence.

**Test.** An expected failure in `SuccessorTest.oldTopicHasNoRowAfterTheOverlap`. Without the partition it passes.

**A lead.** In that test the damaged output shard still waited for its lost segment 30 s after the partition had healed, although that loss had been accepted. Its leader had changed meanwhile. The cause was not traced.

# late-successor-rows: the old topics got rows after `overlap_until_ms`

**Found by** a model, while it designed [successors](../../decisions/successors.md).

**How it showed.** The workers and the log nodes are cut off from the coordinators when a loss is accepted. The old job continues to write rows. The documented splice stayed right, since it uses only `overlap_from_ms`.

**Cause.** `overlap_until_ms` was the time of the approval, but the old job ends only when the leaders of its output shards have the fence.

**Fix.** The status takes the end from that fence (`Overlaps`), and reports 2^61 until every shard has confirmed it. So does the command's own answer, as a rule.
The rows cannot be prevented: jobs run without the coordinators by design, and a lease would stop every job during an election.

**The same test showed a second bug.** The damaged shard asked for its approval again. A leader dropped lost segments only in the leader epoch of the approval, and the partition had ended that epoch before
the leader heard of it. An approval now also holds in later epochs for a replica that has lacked the segment ever since it received the approval.
Without that condition, an approval whose segment had come back would cover a second loss of it, months later. So a log node that restarts before the trim, and in a later epoch, still asks again.

**Test.** `SuccessorTest.oldTopicHasNoRowAfterTheOverlap`.

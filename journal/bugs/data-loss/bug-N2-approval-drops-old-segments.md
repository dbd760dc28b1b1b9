# N2: an approval covered losses that it had not reported

**Found by** a model tester. After `node abandon` had printed `possibly the last second`, a read found 8 damaged bytes in a sealed segment. The leader dropped it with all older ones: 74 of 6,000 rows remained, with no successor and no report.

**Cause.** An approval was only a leader epoch. It covered any lost segment during that epoch, and any lost end until a position of that epoch was recorded. The generated test showed both:
a second, newer segment, and a further loss of the end before the election.

**Fix.** The approval stores the extent from which its report was derived (`AcceptedLoss`), and the leader accepts no more.

Before cluster version 8 that field cannot be stored. The approval of an end skips its own epoch, so that no leader, not even one of 0.6.0, drops a segment for it. An approval of segments covers those that the replica knew when it arrived.
Two cases therefore last until the finalization: a newer segment that is found while the command is in flight, and a further loss of the end between the approval and the election.

**Rejected.** Lowering the recorded position to the approved end: a late report raises it again, and a leader could not tell it from an approval by a 0.6.0 coordinator.

**Test.** `RandomApprovalTest`. 9 of its 13 cases failed before.

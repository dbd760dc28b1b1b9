# F29: a rebuild never ended, and status advised `--accept-data-loss`

**Found by** the simulation (K23; seeds 136522, 205164 and 207348 at 74d4d0f8).

**How it showed.** A replica reported that "no replica has the entries" of one segment, while the leader had all of them.

**Cause.** The first guess was that retention had erased the segment at the leader. Logging each peer's listing showed two bases in the gap, where the leader had one.
The second was the file of a segment that a deposed leader had begun, or an empty directory that a repair had created after a peer had listed that file.
`GapRepair` tried the stale base, failed, and then used it as the end of the real segment. The entry that crossed it could never be fetched. If no entry crossed it, the segment
was sealed too short.

**Fix.** A segment of a gap ends where a fetched entry starts the next one. A listed base ends it only if every voter has answered that it lacks the entry there. Once the segment is
complete, the files whose bases lie inside it are deleted, since they would hide its rest from peers and from the next load.

**Cost.** While the only holder of a segment is down, the segment before it is not filled either.

**Test.** `DamageTest.fillsGapThatContainsTheFileOfADeposedLeadersSegment`, with the stale base at an entry and inside one.

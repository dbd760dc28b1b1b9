# faults-in-read-back: a job said that its rows may differ, although its retained input had a reset point (fixed)

**Found by** seed 200097 of `RandomRangesTest`, with the timing of commit ceb6ac29. It passes with later timings.

**How it showed.** An added stage gave the writer and its reader a permanent `Coverage` line. The first guess, that all input was retained, was wrong: the topic was 265 s old, with a retention of 159 s.

**Cause.** The bootstrap read from second 781. The reset point at 802.5 was too early to be independent of unread input, a restart of the log at 809 prevented the one at 825, and a late record followed the deadline at 843.
So the bootstrap read all retained input, which has several reset points. But that reading had no check, and any deletion then caused the line. One fault of the log and one late record suffice on a topic that is older than its retention.

**Fix,** from cluster version 8. The second reading is checked too (`JobDefinition.checksAllInput`), against the deadline of the first (`Bounds.checkFromMs`). A failure clears that field, and the job continues with the line.

| rejected | why |
|---|---|
| a third reading after the second check has failed | it reads the same input |
| the deadline of a read-back from the first retained record | a fault in those first 135 s would cause the line in the same way |
| a new constant of `ReadBack` | the enums of cluster version 7 are fixed |

**Test.** `ReadBackTest.resetPointBeforeTheReadBackMakesAllRetainedInputExact` and `allRetainedInputWithoutAResetPointMayDiffer`.

# A stalled commit that follows a shorter one makes records late

**Status.** Fixed.

**Found by** simulation seed 1279 at cada5ef1: four records of a fleet producer were 139 to 157 ms late behind a slow disk. On later commits that seed draws other faults, and passes.

**Wrong guess.** That the producers' throttle, which was removed soon afterwards, had caused it. The rule is also in release 0.5.0.

**Cause.** A `DELAY` ends when the entries that it found are committed, so that a slow disk cannot stop the watermark. The next one began at the clock of its own report.

| ms | event |
|---|---|
| 2,570 | the first stall's hold begins |
| 2,749 | a producer reaches five unanswered requests, and queues its records |
| 2,959 | the first stall ends, so its hold expires at 3,737. The second hold begins here, though its oldest entry is from 2,624 |
| 3,737 | the watermark moves to the second hold's start, past the queued records |
| 5,088 | the second stall ends, and they arrive |

**Fix.** The hold of a stall begins where its oldest entry did. Stored reports must keep their watermarks, so the leader marks the new rule: it lists that `DELAY` as both ongoing and occurred, which no release did.

**Cost.** While every commit takes T, over 40 ms, the watermark trails by up to 6 T instead of 5 T (computed).

**Tests.** `FaultHoldTest.stallThatOutlastsThePreviousWaitHoldsFromItsOwnStart`, `FaultEventsTest.stalledCommitIsADelay`.

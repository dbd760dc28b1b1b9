# Every worker's warm-up ended with an exception

**Found by** reading a worker's log: `an entry is counted, but the slot has no key`, from `BaseTotals.removeEntry`, within seconds of the start.

**Cause.** The sample, not the corrections. `SampleInput` drew new random records at every read. After one of the warm-up's restarts, the replay therefore built other totals than the earlier
attempt, whose changelog the log keeps. Corrections subtract that changelog's entries from the totals. A real log returns the same records.

**Proof.** The exception ended 2 of 4 simulated warm-ups of 12 s. With input that is a function of partition and offset, and no other change, it ended none of 25.

**Test.** `SampleWarmUpTest.defaultJobRunsForTheWholeDuration`. The other cases run for 500 ms, before the first correction that uses totals.

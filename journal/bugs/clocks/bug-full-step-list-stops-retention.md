# With 62 stored steps, retention lost the uptime between restarts

**Found by** a model tester: 150 of 150 records outlasted six times their retention. Never released.

**Cause.** A full list joined its two closest steps. So it kept the longest runs of all time, and erased each new, shorter one.

**Fix.** It erases the run that is the smallest fraction of the measured time since its start, so old runs give way. Joining still only keeps records longer.
Always joining the oldest steps was rejected: a burst of 62 steps would erase the age of every record.

**Test.** `RandomClockStepsTest.shortRunsCountAfterLongerOnesHaveFilledTheFile`.

## Open: retention-spans-over-62-steps

The list holds 61 runs, since 0.6.0 reads at most 64 entries. If a retention is longer than these together, records stay until longer runs come; the size limit still applies.
Runs of equal length fill the whole list, and a mix of lengths leaves fewer entries for the recent ones. `RandomClockStepsTest.retentionThatSpansMoreStepsThanTheFileHoldsEnds` is the expected failure.

An exact fix, not built: a join moves the erased run to the start of the joined step, which loses no measured time and makes no record older. But nodes merge their lists by union,
so a peer that has not joined yet erases the moved run again. It needs another merge rule, from cluster version 8 on.

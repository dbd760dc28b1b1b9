# Two hosts that failed together could cause two restarts

**Found by** `RecoveryStallTest.groupGrowsBackSoonAfterItsWorkersReturn`, after an unrelated change had moved the simulation's timing.

**Cause.** The verification of the first host ended with its last close, and the job was deployed at once. The closes of the second host were still in flight, so that attempt was lost 2 ms later.

**Fix.** The verification of a host of which no worker answers lasts at least 5 ms, which is also the most that it adds to a stall. The test is unchanged, and passes with the timing that had failed.

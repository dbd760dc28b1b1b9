# Two of three coordinators were both safe to stop

**Found by** a model tester. After both stops, the cluster had no quorum. 0.6.0 has it too.

**Cause.** No drain of a coordinator was stored, so a drained one counted for the remaining majority.

**Fix.** From cluster version 8 on, the drain is stored until `node undrain`, and the status shows it. The active coordinator commits its own drain before it hands over.

**Test.** `CoordinatorFailoverTest.secondDrainedCoordinatorIsNotSafeToStopUntilTheFirstIsUndrained`.

**Follow-up.** The stored drain hid a dead coordinator, whose state was `DRAINED` instead of `DOWN`. `cluster status` now has a line `Degraded:` for it; see `CoordinatorFailoverTest.drainedCoordinatorThatIsDownDegradesTheCluster`.

# K32: two directories of another cluster on the same addresses outvote the intact third

**Found by** the [damage check](../../measurements/damage-check.md). The third coordinator moves its files to `foreign/`, and every log node and worker is refused.

**No fix is possible.** Let clusters A and B have run on the same addresses, and let the directories be A, B, B.

1. The node files name only addresses. So the coordinators' input is the same whether the operator means A, with two wrong directories, or B, with one. In the second case they must continue, since any one coordinator may fail. So they continue in the first.
2. Log nodes could name the intended cluster, but could not make it run. A has one directory of three, which may lack commits, so it needs the operator's consent in any case.

The outage is therefore unavoidable, and what can be required is that nothing is lost. The log nodes refuse B's id, and `foreign/` is never deleted.

**Test.** `ClusterIdentityTest.directoryThatTwoOfAnotherClusterOnTheSameAddressesOutvoteCanBeMovedBack` recovers every commit by the steps in [troubleshooting](../../../docs/troubleshooting.md#coordinator-recovery).

# A restored cold copy could not start with more coordinators

**Found by** a model tester. The cluster asked for `force-recovery`, although every directory was intact. 0.6.0 has it too.

**Cause.** `cluster restore` dropped the coordinators' ids with their addresses, so the one log counted as one of the three configured.

**Fix.** The restored identity keeps the ids. A majority of those suffices, like one of the configured ids.

**Test.** `ClusterIdentityTest.restoredDirectoryOfOneCoordinatorStartsWithThree`.

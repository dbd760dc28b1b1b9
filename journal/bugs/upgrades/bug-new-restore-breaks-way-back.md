# 0.6.0 could not start a cold copy that 0.7.0 had restored

**Found by** a model tester: all log nodes were refused as another cluster's. It came with [the fix for more coordinators](../coordinator/bug-cold-restore-then-three-coordinators.md), and was never released.

**Cause.** The restored identity had the coordinators' ids with the address `:0`. 0.6.0 took that for a copy on other addresses, and drew another cluster id.

**Fix.** The file `cluster` is again what 0.6.0 writes, and the former identity goes to the file `restored`. A new field was no option, since 0.6.0 refuses unknown ones there.
A coordinator reports the ids only if they differ from the configured ones, so peers of both releases can start the copy together. Adding coordinators at a restore needs the new release on all.

**Test.** `ClusterIdentityTest.restoredIdentityHasNoCoordinatorsUnlessOthersAreConfigured`.

# An update that `job submit` would refuse stops one of two copies

**Found by** a model tester. On three workers with 8 slots each, an update raised `parallelism` and `min_parallelism` of a job with `replicas: 2` from 4 to 5. It exited with 0, and copy 1 stayed in `WAITING_FOR_SLOTS`.

**Cause.** `JobOperations.applyUpdate` checks only the total of free slots, and calls `requireFullGroups` only if `replicas` rises. `MovePlanner.stopDisplacedCopy` then stops the copy that no longer fits.

**Fix.** None: the bug is open.

**Test.** `BlockedUpdateTest.rescaleThatDoesNotFitKeepsBothCopies`, an expected failure.

# F106: a restarted log node warned that its disk lasts seconds

**Found by** a model tester: 22 s, against 50 minutes on its peers.

**Cause.** `GrowthRate` sampled the node's total size, which starts at 0. The files that it loaded and the entries that it copied counted as growth.

**Fix.** Growth is the sum of the replicas' size changes, without those of a replica that is loading or catching up.

**Test.** `DiskSpaceTest.restartedNodeDoesNotCountLoadedOrCopiedBytesAsGrowth`.

**On real processes** (three coordinators and log nodes, 1,500 events/s, one run): the restarted node had no estimate at first, and then 678 to 795 s, against 736 to 753 s on its peers.

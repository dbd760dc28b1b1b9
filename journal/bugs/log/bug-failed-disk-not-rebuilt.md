# Replicas on a full or hung disk were never rebuilt

**Found by** a model tester: 75 s after one of four log nodes had lost its disk, 9 of 11 shards still had two working replicas.

**Cause.** On a full disk a reload succeeds, so the replica alternates between `FAILED` and `RECOVERING`. `ReplicaPlanner` restarted its timer at each change. On a hung disk the replica stays `FOLLOWING`.

**Fix.** Only a healthy report resets the timer. A replica is replaced at a moment at which it is down, so a long recovery alone moves nothing. A follower whose write or load has lasted for the rebuild delay is replaced too.

**Test.** `ShardSupervisionTest.replicaThatAlternatesBetweenFailedAndRecoveringIsRebuilt` and `ReplicaRebuildTest.replicaOnAFullOrHungDiskIsRebuiltOnTheSpareNode`. The latter's full disk passed before the fix too, so only the former shows that case.

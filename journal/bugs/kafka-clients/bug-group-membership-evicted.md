# Above 4,096 consumer groups, the oldest rebalanced and repeated records

**Found by** a model tester, with 4,200 groups and one `topic create`.

**Cause.** The coordinators kept 4,096 memberships for the whole cluster and dropped the oldest, although each log node may have 16,384 groups.

**Fix.** As for [K20](bug-K20-evicted-offsets.md): nothing is evicted. The only limit is 32 MiB, and a rebalance that would cross it gets `GROUP_MAX_SIZE_REACHED`.

**Cost.** If all members end while no log node has loaded their group, its membership stays until a client describes, deletes or joins the group.

**Test.** `GroupMembershipsTest.keepsTheGroupsOfThreeLogNodesAndRefusesAtTheLimit`, which replaces the test of the eviction.

# A new shard got a dead replica although three log nodes were alive

**Found by** reading `ShardPlacer`. With four log nodes and one dead, a new shard had only two live replicas, so one more failure stopped it.

**Cause.** The first replica was the node with the fewest preferred leaderships, alive or not. Only the other two preferred live nodes.

**Fix.** Dead nodes are no candidates while three are alive.

**Test.** `ShardSupervisionTest.newShardHasNoDeadReplicaWhileThreeNodesAreAlive`.

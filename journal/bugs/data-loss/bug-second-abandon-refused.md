# The second `node abandon` was refused after a coordinator restart

**Found by** a model tester. With two of three log nodes lost, 9 of 9 shards stayed unavailable, and no command led out.

**Cause.** The last abandonment restarts jobs, and a new attempt needs metadata that a majority of some shard's replicas has confirmed in this term. That count left out only the replicas whose abandonment was committed.
So it waited for the node that the command was about to abandon.

**Fix.** `LogWitnesses` also leaves out those that the command itself abandons.

**Test.** `ShardLossTest.abandoningTheLastMissingReplicaReportsTheLoss`, with `coordinatorsRestart`.

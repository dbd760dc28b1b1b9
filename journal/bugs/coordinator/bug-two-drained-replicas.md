# Two drained log nodes were both safe to stop

**Found by** a model tester, as a lead from the code. The manual drains every node of a host and then stops them. With two replicas of a shard on that host, both drains returned, and the shard then lost its majority.

**Cause.** `ShardWaits.explainWhyUnsafeToStop` counted a drained replica that still ran towards the majority without the other.

**Fix.** It does not count. The drain waits, and names the other node. A removed node still counts, since it is not safe to stop while it has a replica.

**Cost.** `cluster restart` waits too while a running log node is left drained.

**Test.** `LogDrainTest`, which failed before.

# The only log node could not be replaced

**Found by** a tester, as a lead. With one log node, start a second one and run `node remove OLD`, as `docs/operations.md` says. On real processes of 0.4.0, the answer is
"no other log node can take the replica of shard 1; start a new log node first".

**Cause.** Within 500 ms, `ReplicaPlanner` gives each shard a second replica on the new node. A removal never lowered the number of replicas, so it then needed a third node.

**Fix.** A shard with two replicas may return to one, if the remaining log node is alive. The planner drops the removed replica from the target only when the other is a complete voter.
Two voters have no majority without their leader, so `ShardLeaderSupervisor` also moves a leaving leader when all voters are caught up.

**Cost.** In a cluster with two log nodes, `node remove` without a replacement now succeeds, and leaves one copy.

**Rejected.** Returning from three replicas to two. The metadata does not tell two log nodes and their replacement from a cluster of three, which would lose its fault tolerance.
So with two log nodes, the removal comes first. The other order is the known issue two-node-replacement, with the expected failure `ReplicaMoveTest.removalThatWouldReduceThreeReplicasIsRefused`.

**Why it stays open.** "Two nodes, a third joins, `node remove`" is also the history of a cluster of three whose last node started late, and whose removal must be refused. No rule on that history can answer both.
It takes new input from the operator, such as a replica count or an option, which is a feature. The refusal changes nothing, and `docs/operations.md` has the order that works.

**Test.** `ReplicaMoveTest.onlyLogNodeIsReplaced` and `removalOfTheOnlyLiveLogNodeIsRefused`. On real processes, the new node alone serves 1,000 records from before the removal and 1,000 from after it.

# The rebuild after one log node's crash filled every other disk

**Found by** a model tester, with four log nodes whose disks were 78% full. 40 s after one was killed, the others were full, and no topic accepted a record.

**Cause.** `ReplicaPlanner` chose the node for a required replica without looking at its space. For an optional move it ignored the reserve and the other copies under way. The log node copied old segments until its writes failed.

**Fix.** Each heartbeat says how much more the node can store before it refuses a topic, less one reserve. `ReplicaSpace` subtracts the copies under way, and every choice of a node asks it.
Status warns of replicas that fit nowhere, and `node remove` is refused for them. A node that reaches its reserve anyway, because its disk was replaced by a smaller one or its topics grew, suspends the copies that no reader waits for.

**Cost.** Such shards keep two copies until there is space.

**Tests.** `ReplicaMoveTest.rebuildWaitsAndRemovalIsRefusedUntilANodeHasSpace` and `copyToASmallerDiskStopsAtTheReserve`.

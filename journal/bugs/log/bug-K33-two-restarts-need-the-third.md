# K33: after two of three nodes restart, the third is needed too

**Known** from the design. It is a [documented limit](../../../docs/log.md#damage-and-loss).

**No fix is possible while a node may return with an old disk.** Take two runs in which all three replicas stop, and A and B restart.

1. Nothing was appended after position p, and the disks are current.
2. A record after p was acknowledged, no heartbeat reported it, and A and B return with their disks as of p. Only C has it.

A, B and the coordinators have the same state in both, so they act alike. Serving in the second run loses an acknowledged record of which a copy exists. So they must wait in the first.
One old disk suffices too, if the other replica had lagged. The same argument holds for the coordinators, and for a majority of empty directories, as in a new shard or an interrupted first start.
A marker of a clean shutdown does not help, since an old copy of the directory has one too.

**Tests.** `ShardLossTest.twoRestartedReplicasWithCurrentDisksWaitForTheThird` is the first run. `twoRestartedReplicasWithOldDisksWaitForTheRecordsOfTheThird` is the second.

**Open.** The first of these tests ends with the expected failure.

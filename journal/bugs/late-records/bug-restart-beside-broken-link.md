# With one broken link between log nodes, a restart of the third stopped every shard

**Found by** a model tester: 9 of 9 shards were unavailable until the link was repaired.

**Cause.** Only the restarted node reached both healthy replicas, but the coordinator gave a hung election only to healthy ones. A replica becomes healthy only under an elected leader.

**Fix.** A shard whose leader reaches no majority of healthy replicas goes to a replica that does, healthy or not. It never moves the other way.

**Test.** `LogLinkFaultTest.restartedNodeLeadsIfItAloneReachesBothOthers`.

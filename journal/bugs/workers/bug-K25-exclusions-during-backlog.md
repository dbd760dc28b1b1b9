# K25: healthy log nodes were excluded one after another while a backlog drained (fixed)

**Found** in [runs on several hosts](../../measurements/latency-on-hosts.md#backlogs).

**Cause**, by reasoning. A saturated node's delay measures its queue. Its exclusion moves the load to others, which become slow in turn.

**First fix.** During a backlog, no log node was excluded as slow while another was. The first exclusion stayed, since a queue and a slow disk give the same delay.

**Fix.** They differ in throughput: [a node that stores more than usual is saturated](../../decisions/saturation-and-failure.md), and is not excluded.

**Two cases remained.** A backlog or a restore that reads limit does not raise the stored bytes. And a new active coordinator took the backlog's rate for the usual one.
Each log node now measures its own usual rates, of stored and of served bytes (`TrafficMeter`). Served bytes count only while a worker has a backlog or restores: they also rise on a node that takes over shards,
which would then have been safe from exclusion for a minute. A log node that starts during a backlog still has no earlier rate.

**Tests.** `SlowNodeTest.readsExplainTheDelayOfALogNodeOnlyDuringABacklog`, `newCoordinatorKnowsThatALogNodeIsSaturated`, and `SlowNodeTest.logNodesWhoseQueuesEndWithTheBacklogAreNotExcluded`, beside `verySlowLogNodeIsExcludedDuringABacklog`.

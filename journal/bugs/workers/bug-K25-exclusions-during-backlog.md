# K25: healthy log nodes were excluded one after another while a backlog drained (fixed)

**Found** in [runs on several hosts](../../measurements/latency-on-hosts.md#backlogs).

**Cause**, by reasoning. A saturated node's delay measures its queue. Its exclusion moves the load to others, which become slow in turn.

**First fix.** During a backlog, no log node was excluded as slow while another was. The first exclusion stayed, since a queue and a slow disk give the same delay.

**Fix.** They differ in throughput: [a node that stores more than usual is saturated](../../decisions/saturation-and-failure.md), and is not excluded.

**Tests.** `SlowNodeTest.logNodesWhoseQueuesEndWithTheBacklogAreNotExcluded`, beside `verySlowLogNodeIsExcludedDuringABacklog`.

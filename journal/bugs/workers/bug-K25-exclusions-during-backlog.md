# K25: healthy log nodes were excluded one after another while a backlog drained (partly open)

**Found** in [runs on several hosts](../../measurements/latency-on-hosts.md#backlogs).

**Cause**, by reasoning. A saturated node's delay measures its queue. Its exclusion moves the load to others, which become slow in turn.

**Fix.** During a backlog, no log node is excluded as slow while another is excluded. The cost is that a second node that is really slow keeps its leaders until the backlog ends.

**Open.** The first exclusion stays: a queue and a slow disk give the same delay, and a slow disk that caused the backlog must not protect itself. The drain was not measured again.

**Tests.** `SlowNodeTest.backlogThatSlowsSeveralLogNodesExcludesOnlyOneUntilItEnds`. `logNodeWhoseQueueEndsWithTheBacklogIsNotExcluded` is the expected failure.

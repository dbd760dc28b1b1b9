# One consumer starves the others that commit its partition (open)

**Found by** a model tester who attacked the [probe for delayed requests](../kafka-clients/bug-request-delayed-past-its-repetition.md#a-close-that-is-delayed-for-longer). Three consumers of one group were assigned one partition,
and committed every 10 ms. One succeeded, and 19 of 19 commits of the other librdkafka consumers failed with `COORDINATOR_NOT_AVAILABLE`. Before the probe they hung instead.

**Cause.** A probe proves that the client waited when the byte was sent. The busy consumer commits again before the acknowledgement has arrived, and that commit could be the probed client's own later one.

**Rejected.** Admitting the commit if the other connection is older: a client may continue on a connection that it already had, so F2 would return. Holding all commits of the group during a probe:
after a coordinator failover every member is probed, so the group would stall for 750 ms for each.

**Left to try.** Queue the probes and commits of one partition at the group's node, with a timeout for a probe that is not acknowledged.

**Test.** `KafkaEndpointFaultTest.commitSucceedsWhileAnotherClientKeepsCommittingItsPartition` is the expected failure.

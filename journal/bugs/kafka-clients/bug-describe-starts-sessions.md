# Describing a group made aiokafka consumers repeat records

**Found by** a model tester: one `describeConsumerGroups` while the group's node was paused caused 656 to 1,338 repeats.

**Cause.** The request loaded the group on its next node, which started all sessions. aiokafka's session is 10 s, but it leaves a silent node after 40 s.

**Fix.** Sessions start at the first request that is not DescribeGroups. Without one, members expire 60 s after the load, so a dead group still becomes empty.

**Rejected.** A longer first session for every loaded member would delay each rebalance that waits for a dead one.

**Test.** `KafkaEndpointFaultTest.describingAMovedGroupDoesNotStartItsSessions`.

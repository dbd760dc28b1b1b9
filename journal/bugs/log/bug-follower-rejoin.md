# A follower's join left partitions unassigned

**Found by** a tester of the [kafkajs fix](../kafka-clients/bug-kafkajs.md), which caused it. librdkafka 2.3 read 2 of the 6 partitions of a recreated topic that only a follower
subscribed to. A static kafka-python follower that restarted with another topic read nothing. Apache Kafka behaves the same.

**Cause.** An unchanged follower kept the generation, on the wrong assumption that the leader detects each change. A restarted static member kept the assignment
of its former topics. A leader's assignment that omitted a member also counted as unchanged.

**Fix.** The group rebalances if the leader lacks one of the joining member's topics, if a static member restarts with other topics, or if the leader omits a
member that has an assignment. An empty list of assignments changes nothing, because a restarted static leader sends it.

**Cost.** A kafkajs group with such a follower rebalances in a drain again, and may repeat records.

**Tests.** `WireProtocolTest.followerJoinRebalancesIfTheLeaderCannotDetectTheChange` and `assignmentThatOmitsAnOwnerRebalancesUnlessItIsSkipped`.

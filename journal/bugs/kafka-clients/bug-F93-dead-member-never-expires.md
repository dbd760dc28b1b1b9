# F93: each change of the topology renewed dead group members' sessions

**Found by** a model tester: with a topic created every 30 s, a killed consumer kept its partitions for all 180 s.

**Cause.** A node dropped all groups at any change of the topology, since another node might have served them in between. Loading a group gave every member a new session.

**Fix.** A node keeps the groups that it still serves. Their next request first asks the coordinator whether another node has changed the group, with the change number of [F1](bug-F1-abandoned-topic-deletion.md).
Sessions still start again when a group moves, and after a failover of the coordinators.

**Test.** `KafkaEndpointFaultTest.deadMemberExpiresWhileTheTopologyChanges`.

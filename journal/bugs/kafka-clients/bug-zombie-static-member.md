# After a failover, a replaced static member fenced its replacement

**Found by** a model tester: twelve static librdkafka consumers were paused and replaced, and resumed just after a log node's crash. Four replacements ended with `FENCED_INSTANCE_ID`; none did on 0.4.0.

**Cause.** Since eb5b5998, every other id of a loaded static member got `UNKNOWN_MEMBER_ID` until that member's first heartbeat. The predecessor then joined without an id, and replaced its successor.

**Fix.** That part of the commit is reverted. Only a commit without a member id gets `UNKNOWN_MEMBER_ID` in that interval.

**Test.** `LoadedStaticMemberTest.fencesItsPredecessorBeforeItsFirstHeartbeat` fails without the fix.

## Fixed: unstored-static-member

A static member that receives a new id in a rebalance was fenced by its stored id if the node failed before it stored the assignment.

**Rejected.** Generations do not order the two ids: a replacement keeps the generation, a JoinGroup request has none, and a group that was empty starts at a random one.
Storing the new generation without assignments would leave a restarted static leader with none for good.

**Fix.** The node stores the last stable membership with the new id, and completes no join until that is durable. The test is `idFromARebalanceIsStoredBeforeItsResponse`.

# After a failover, a replaced static member fenced its replacement

**Found by** a model tester: twelve static librdkafka consumers were paused and replaced, and resumed just after a log node's crash. Four replacements ended with `FENCED_INSTANCE_ID`; none did on 0.4.0.

**Cause.** Since eb5b5998, every other id of a loaded static member got `UNKNOWN_MEMBER_ID` until that member's first heartbeat. The predecessor then joined without an id, and replaced its successor.

**Fix.** That part of the commit is reverted. Only a commit without a member id gets `UNKNOWN_MEMBER_ID` in that interval.

**Test.** `LoadedStaticMemberTest.fencesItsPredecessorBeforeItsFirstHeartbeat` fails without the fix.

## Open: unstored-static-member

A static member that receives a new id in a rebalance is fenced by its stored id if the node fails before it stores the assignment. `fencesAnotherIdOnlyAfterItsOwnHeartbeat` has the expected failure.

**Rejected.** Generations do not order the two ids: a replacement keeps the generation, a JoinGroup request has none, and a group that was empty starts at a random one.
A complete fix needs a replacement counter in the id, or has to store the new id before the join's response.

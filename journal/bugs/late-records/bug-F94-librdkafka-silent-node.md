# F94: after a host's loss, librdkafka groups stopped and repeated records

**Found by** a model tester: when a log host lost power, the librdkafka groups that it served lost their partitions after 45 s, had none for 48 s, and repeated records.

**Cause.** librdkafka waits a whole session for a heartbeat's answer, and nothing made it refresh its metadata meanwhile. Every librdkafka consumer also stopped reading the lost node's partitions.

**Fix.** The first fetch on each connection after a node has left the live ones gets `NOT_LEADER_OR_FOLLOWER` for one partition. librdkafka 2.13 then refreshes its metadata, drops the node,
and finds its group's new one within the session.

**Rejected.** Closing the consumers' connections would reach applications as errors. Expiring a loaded member early would only halve the outage.

**Cost.** One partition of each fetch connection waits for the client's backoff, 500 ms in librdkafka.

**Test.** `WireProtocolTest.firstFetchAfterTheLossOfAnotherNodeMakesTheClientRefreshItsMetadata`.

## Consumers that cannot be told

That left a consumer that fetches from no other node, and, as another model tester found, every consumer with librdkafka 2.3. They lost their partitions, repeated records, and had none for 62 s.

**Cause.** At the end of its session the client forgets its member id, and commits its positions without one. That commit was refused. Its join then waited a whole session for its own former id.

**Fix.** A commit without an id counts as that of the dynamic member that owns its partitions, if its generation is still the current one. No other process can have owned them in that generation. The member then leaves.
In the tester's case no record repeats, and the longest time without one is 3.5 s.

That first assumed that generations are never reused, but a group that had been empty for 30 s began at 1 again. A model tester paused a consumer for that long; its last commit then replaced its
successor's, and 2,252 records repeated. A group without members now begins at a random generation below 2^30 (`WireProtocolTest.groupThatWasEmptyDoesNotReuseAGeneration`). Storing the last one would not cover a deleted group.

**A limit of the client.** A [redirect](../../decisions/redirect.md) does not reach its group's connection either. The client still loses its partitions, by its own timer. Until then it sends group requests only to the silent node. With 2.13 and one partition, its debug log has no commit to,
and no query of, another node for the whole session. 2.3 refreshes its metadata, but that does not make it ask for the group's node again. So no live node has a request to answer that would help.
Placing a group away from its partitions' leaders cannot work once its members read from every node.

If the group rebalances before the last commit arrives, as when another member has reached the next node a session earlier, the records since the previous commit still repeat.
Until its session ends, such a member sends what a dead one sends: nothing. Waiting longer for it would keep dead members beyond `session.timeout.ms`.

**Tests.** `KcatTest.repeatsNoRecordAfterItsOnlyNodeFallsSilent` fails without the fix. `WireProtocolTest.commitWithoutAMemberIdCountsOnlyAsTheLastOneOfADynamicOwner` has the refusals.

## Static members

The first fix left them out, and we assumed that they only repeat records. A model fixer then ran one: its last commit got `FENCED_INSTANCE_ID`, which ends librdkafka with a fatal error.

**Fix.** A member id now ends with the generation of its first join. A static member that joined before the current generation is the only process that has owned its partitions in it, so its commit counts.
For any other, the error is `UNKNOWN_MEMBER_ID` while the member has sent this node no heartbeat, and the client joins again. A live successor still fences its predecessor.

**A limit.** A restarted static member repeats the records since its previous commit. Its request equals that of a paused predecessor in every field but the offsets, and accepting that one would undo the successor's commits or seeks.

**Tests.** The static case of the test above, and `KcatTest.restartedStaticMemberIsNotFencedByItsOwnFormerId`, fail without the fix.

For a while, the same rule covered a static member whose node failed between its join and the stored assignment, which a model tester suspected (`LoadedStaticMemberTest`).
Its cost: a predecessor that reaches the next node before its successor's first heartbeat joins again, and fences the successor instead. That part is [reverted](../kafka-clients/bug-zombie-static-member.md).

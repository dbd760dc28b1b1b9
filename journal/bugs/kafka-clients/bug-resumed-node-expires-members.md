# A resumed log node expired its group members

**Found by** a model tester, who paused one of three log nodes for 13 s under librdkafka consumers with sessions of 10 s.
Their last commits got `UNKNOWN_MEMBER_ID`, and each repeated 45 to 67 records. None repeated if the node was killed instead of resumed. It is a gap in the fix of F94.

**Cause.** Session and rebalance timeouts used the monotonic clock. The first tick after a pause ran with the old topology, and removed the members for the node's own silence.

**Fix.** All timeouts of a group use `GroupClock`, in which a pause counts as at most 200 ms. The coordinator's `LeaderClock` has the same principle. In the tester's case, 3 of 16 consumers repeated records before, and none after.

**Rejected.** Restarting the sessions after a pause would keep a dead member forever on a node that pauses often.
`PauseDetector` omits every gap above 30 ms entirely, so its time may stop on an overloaded node.

**Cost.** A dead member expires later by the length of its node's pauses.

**Wrong guesses.** We expected the same bug on a node that is cut off, but that case passed without the fix.
The first rebalance test had sessions of 60 s, and overlooked that the rebalance timeout is at least the session timeout.

**Tests.** In `KafkaEndpointFaultTest`, the paused case of `sessionExcludesTheOutageOfItsNode`, and `rebalanceTimeoutExcludesThePauseOfItsNode`, fail without the fix.
They and `deadMemberExpiresWhileItsNodePausesRepeatedly` check that a dead member still expires.

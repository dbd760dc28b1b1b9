# A second client's `deleteTopics` or offset reset failed

**Status.** This fix is now a part of [conditional commands](../../decisions/conditional-commands.md).

**Found by** a model tester who attacked the fix of [delayed requests](bug-request-delayed-past-its-repetition.md). With no fault, librdkafka and kafka-python reported transport errors,
and Java an unknown topic for the other topics of its request.

**Cause.** That fix closed any connection that was older than another one's equal request. I had taken the error for rare and harmless. Two long-lived clients suffice.

**Fix.** The node waits 750 ms for a close instead, and then proceeds. Comparing client ids was rejected: all librdkafka clients have the same one by default.

**Test.** `KafkaEndpointFaultTest.clientsThatStayConnectedTakeTurnsDeletingAndCommitting`.

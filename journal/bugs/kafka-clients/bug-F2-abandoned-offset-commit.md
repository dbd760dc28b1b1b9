# F2: a paused log node moved acknowledged offsets back

**Status.** [Conditional commands](../../decisions/conditional-commands.md) replaced the change numbers. The bug remains for some clients behind a proxy that holds a close.

**Found by** two model testers, with Java and librdkafka consumers: 10 of 10 groups fell from offset 300 to 200.

**Cause and fix** are those of [F1](bug-F1-abandoned-topic-deletion.md). A group's change number is that of the reply that loaded it, so a node whose cached members are outdated is refused too, and loads the group again.

**Test.** `KafkaEndpointFaultTest.abandonedCommitDoesNotReplaceALaterOne`, with a pause and with a request that is delayed on its way to the coordinator.

# F1: a paused log node deleted a recreated topic

**Status.** [Conditional commands](../../decisions/conditional-commands.md) replaced the change numbers. The bug remains for some clients behind a proxy that holds a close.

**Found by** a model tester. A `deleteTopics` waited in a paused node's socket, the client repeated it elsewhere and created the topic again, and the resumed node deleted 1,000 of 1,000 acknowledged records.

**Cause.** A node forwarded every request that it read, however old, and the coordinator applied it by name. The same held for topic creation, offset commits ([F2](bug-F2-abandoned-offset-commit.md)), group deletion and memberships.

**Fix.** Every change carries a change number. The node first has a number from the coordinator, then polls its sockets and sees the client's connection still open, and only then sends the change.
`ChangeFence` refuses it if the subject was changed through another node, or the HTTP API, after that number. A client closes its connection before it continues elsewhere. So either the node sees the close, or
the client's later change has a higher number. A refused change is tried again with a new number, for as long as the client waits.

| option | why not |
|---|---|
| close all connections after a pause | it misses requests that are already on their way to the coordinator, and drops records with `acks=0` |
| end the session of a node that is declared dead | a client with a short timeout moves on before that |
| send the topic id or the topology version | the resumed node may read the new topology before the request |

While reading from a connection is paused, its close may wait behind unread requests. Such a connection counts as seen open only when it was last drained.

**Limit.** A proxy that keeps the connection open after its client has left hides the close.

**Cost.** A topic change takes one more round trip to the coordinator. A commit takes one more poll of the sockets.

**Tests.** `KafkaEndpointFaultTest.abandonedDeletionSparesTheRecreatedTopic`, `TopicCommandsTest.refusesChangeThatWasSentBeforeAnotherNodeOrTheApiChangedItsSubject`.

**Open as F1.** An abandoned topic deletion, group deletion or offset reset still takes effect after a later change if a proxy hides its client's close for over 750 ms, or without Linux's epoll. That can delete a recreated topic. The Java client's topic and group deletions are safe, and so are deletions by topic id; see [delayed requests](../../../docs/kafka-clients.md#delayed-requests). Behind a proxy, an HTTP command without a version in `If-Match` can take effect late too. `KafkaEndpointFaultTest` has expected failures for the Kafka requests. `AdminHttpServerTest.ignoresCommandThatAProxyDeliversAfterALaterOne` has the HTTP command.

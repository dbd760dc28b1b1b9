# After a short network cut, an abandoned `deleteTopics` still deleted the recreated topic

**Status.** This fix is now a part of [conditional commands](../../decisions/conditional-commands.md).

**Found by** a model tester who attacked the fix of [F1](bug-F1-abandoned-topic-deletion.md): 1,000 of 1,000 records in 5 of 6 rounds, with a round trip of 10 ms.

**Cause.** I had assumed that a node sees the client's close before it uses a new change number. After a retransmission timeout, TCP sends the request alone, and the close one
round trip later. The node's own round trip to the coordinator is shorter.

**Fix.** A delayed request looks like a new one, so the log uses what it can prove: the request was sent after its connection was opened. If another connection has since
asked to delete the same name, or committed the same partition in the same generation, the request may be that one's original. The node then waits 750 ms, and
proceeds only if the connection is still open. Change numbers now count microseconds, so that a node can compute the number at which a connection was opened.

| option | why not |
|---|---|
| close such a connection | this was the first fix. It [failed other clients](bug-second-client-deletion-fails.md) |
| a retriable error | the next delayed request of that connection would pass for the retry |
| wait for the TCP acknowledgement of a probe byte | only epoll reports it. It was [added later](#a-close-that-is-delayed-for-longer) |

**Cost.** A client whose connection is older than another's deletion of the same name waits 750 ms.

**Tests.** `KafkaEndpointFaultTest.deletionThatArrivesAfterItsRepetitionSparesTheRecreatedTopic` and `commitThatArrivesAfterItsRepetitionDoesNotReplaceALaterOne`.

## A close that is delayed for longer

**Known** from the first fix. On real processes, a node that was paused and cut off from its client deleted the recreated topic in 2 of 2 rounds. So did a failover between the repetition and the
delayed request, in the simulation. A change through the HTTP API was not recognized as a repetition at all, and a delayed creation brought a deleted topic back.

**Fix.** The absence of a close proves nothing, so `ClientProbe` asks for evidence. It sends the first byte of the response's length, which is always zero, and waits until `TCP_INFO` shows it acknowledged.
A host answers data for a closed socket with a reset instead. No timeout ends that wait. `RepeatedRequests` asks for the probe after any conflicting change by anyone else, and
counts what it has forgotten, or what precedes its term, as such a change. A response has only one such byte, so a second conflict during one request gives a retriable error.

**Rejected.** Applying a request only to the topic id that existed when its connection was opened: a long-lived client could then never delete a newer topic, and librdkafka does not retry admin requests.

**Cost.** 750 ms and one delayed acknowledgement for such a request, and for each connection's first change after a coordinator failover.

**What no node can know.** A proxy acknowledges in its client's place. Take two runs in which a request arrives on an old connection after a recreation, and the proxy then stays silent. In one,
the client has left, and the proxy holds its close. In the other, a second client waits. The node receives the same packets in both, and a Kafka client sends nothing in answer to a partial response.
So it must fail the second client, [which was tried](bug-second-client-deletion-fails.md), or apply the first one's request. The 750 ms stay for proxies, and for Netty's NIO transport, which has no `TCP_INFO`.

**Tests.** The `...WhoseCloseIsCutOff...` tests and `requestsThatArriveAfterTheirRepetitionAndAFailoverChangeNothing` in `KafkaEndpointFaultTest`; `NettyRuntimeTest.probeOfAClosedSocketIsNotAcknowledged`.
`deletionWhoseCloseIsDelayedBeyondTheWaitSparesTheRecreatedTopic` is the expected failure for a proxy.

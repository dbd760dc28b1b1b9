# After a short network cut, an abandoned `deleteTopics` still deleted the recreated topic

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
| wait for the TCP acknowledgement of a probe byte | only epoll reports it |

**Cost.** A client whose connection is older than another's deletion of the same name waits 750 ms.

**Limit.** The request still takes effect if its close is delayed by over 750 ms more, as when a node is both paused and cut off. The record is in the active coordinator's memory, so a failover between the repetition and the delayed request loses it. A delayed creation can still bring back a
deleted topic, empty.

**Tests.** `KafkaEndpointFaultTest.deletionThatArrivesAfterItsRepetitionSparesTheRecreatedTopic` and `commitThatArrivesAfterItsRepetitionDoesNotReplaceALaterOne`.

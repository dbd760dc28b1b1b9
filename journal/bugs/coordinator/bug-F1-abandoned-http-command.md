# F1: an abandoned `topic delete` deleted the recreated topic

**Status.** This fix is now a part of [conditional commands](../../decisions/conditional-commands.md).

**Found by** a model tester. The operator's host was cut off just as the command sent its POST, and the command ended with "the outcome is unknown". After the cut
the operator deleted the topic, created it and produced 1,000 records. At 54 s the kernel retransmitted the POST from the closed socket, and all were deleted.

**Cause.** The [fix of F1](../kafka-clients/bug-F1-abandoned-topic-deletion.md) covered only Kafka's requests. The HTTP API ran every command that arrived, so also an old cancellation,
update, suspension or drain.

**Fix.** Before any POST runs, `ResponseProbe` sends the first byte of the status line, and waits for its TCP acknowledgement. A closed socket answers with a reset.

| option | why not |
|---|---|
| refuse a request that arrives long after the accept | if the cut drops the handshake's last packet, the accept is as late as the request |
| `Expect: 100-continue`, or a ticket from the coordinator | it protects only clients that send it, and no existing script does |
| an unsolicited `100 Continue` as the probe | not every client expects one |

**Limit.** As for Kafka's requests: a proxy acknowledges in its client's place, and only Linux's epoll reports acknowledgements.

**Cost.** One round trip, the client's delayed acknowledgement and a poll of 10 ms per command.

**Test.** `AdminHttpServerTest.ignoresCommandWhoseClientHasLeft`.

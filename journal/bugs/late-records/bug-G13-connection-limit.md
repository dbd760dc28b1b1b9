# G13: a connection that the log closed held no watermark

**Found by** a model tester: `storage/connection-limit-late-records` had 400 late records of 1,950.

**Cause.** Only refusals by the partition service were reported. These were not: closes for the limits of connections, waiting requests, incomplete frames and unread responses; closes by an isolated node and for a bad request;
the retriable errors of batch validation. And a report did not cross a broken link between two log nodes.

**Fix.** `KafkaConnection.abortConnection` takes a reason, and reports it. `ProduceHandler` reports every `RetriableException`. [The design](../../decisions/monotonic-holds.md#closed-connections). The reproduction exits with 0.

The first fix assumed that reconnect backoffs double, and ended the hold too early for a real librdkafka client; `connectionLimitHoldsThroughAnyBackoff` shows that.

**Tests.** `RefusalHoldsTest`, `WireProtocolTest.reportsTheCloseOfAStalledConsumerOnlyIfItHasProduced`, and `NettyRuntimeTest` for incomplete frames.

**Not reported:** a frame above 16 MiB, which no retry delivers; and the closes of a node without a topology, which knows no topic. The `reconnect` or `leader_change` hold of its restart covers its producers.

**Open as excess-connections.** While idle connections keep accumulating beyond a log node's limit, the results of all jobs trail by up to 77 s. `RefusalHoldsTest.clientThatKeepsReconnectingDelaysTheWatermarkWithoutStoppingIt` ends with the expected failure, against the promised 60 s.

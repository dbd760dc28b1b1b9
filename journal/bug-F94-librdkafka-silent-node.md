# F94: after a host's loss, librdkafka groups stopped and repeated records

**Found by** a model tester: when a log host lost power, the librdkafka groups that it served lost their partitions after 45 s, had none for 48 s, and repeated records.

**Cause.** librdkafka waits a whole session for a heartbeat's answer, and nothing made it refresh its metadata meanwhile. Every librdkafka consumer also stopped reading the lost node's partitions.

**Fix.** The first fetch on each connection after a node has left the live ones gets `NOT_LEADER_OR_FOLLOWER` for one partition. librdkafka 2.13 then refreshes its metadata, drops the node,
and finds its group's new one within the session.

**Rejected.** Closing the consumers' connections would reach applications as errors. Expiring a loaded member early would only halve the outage.

**Cost.** One partition of each fetch connection waits for the client's backoff, 500 ms in librdkafka.

**Limit.** A consumer that fetches from no other node cannot be told anything, and behaves as before. Other versions of librdkafka were not tried.

**Test.** `WireProtocolTest.firstFetchAfterTheLossOfAnotherNodeMakesTheClientRefreshItsMetadata`.

# kafkajs loses acknowledged records, and its groups repeat records

**Found by** a tester of stock clients. Three drains lost 12 and 16 of about 29,000 acknowledged records, and a group of two repeated 33 and 19.
Apache Kafka 4.2 lost 12 of 18,020 with the same client. Our docs endorsed it without a caveat.

## Repeats: fixed in part

**Cause.** kafkajs joins again after `NOT_LEADER_OR_FOLLOWER` in a fetch. Every join began a rebalance, so the members' pending commits failed.

**Fix.** In a stable group, a join with unchanged settings gets the current generation. Kafka does that only for followers, because a leader joins again when
topics change. Here the leader gets the members too, and the group rebalances if its SyncGroup has another assignment. That costs such a rebalance two more round trips.

**Result.** Two runs with drains repeated nothing. With kills, one run repeated 65. A prototype, which also had the rack change below, repeated 12 in one of five runs with drains.
Groups of kafka-python 2.3 and librdkafka 2.3 and 2.13, eager and cooperative, still got the partitions of a topic that was created later.

**Open.** Each join replaces the client's offset manager. A position whose commit a killed node took, or that was not sent yet, is then known to no process.

**Tests.** `WireProtocolTest.repeatedJoinRebalancesOnlyIfTheLeaderComputesAnotherAssignment`; `tools/known-issues/run kafkajs-repeats` for the rest.

## Loss: open

**Cause.** `sendMessages.js` keeps one response per broker object, and retries only on brokers without one. If a partition moves to a node that has
answered its own part of the `send()`, its messages are never sent again.

| attempt | outcome |
|---|---|
| Change every node's rack with each leader change, so that kafkajs replaces its broker objects | Built. kafkajs reuses the object of its seed broker, so one of six runs still lost 4 records. All six stored 20 to 31 records twice despite idempotence, since the answered part is sent again with new sequences. Rejected |
| Refuse with an error that kafkajs does not retry | Not built. The client then does not refresh its metadata, so sends fail for 5 minutes. A killed node refuses nothing |
| Forward the batch to the new leader | Not built. It would cover drains only |

After a kill no live node has seen the batch, and the client only asks for metadata, which must name a live leader. Only one advertised broker that forwards
all requests would avoid that.

With one partition in each `send()`, none of 34,360 records was lost, against 14 of 22,920.

**Test.** `tools/known-issues/run kafkajs-loss`.

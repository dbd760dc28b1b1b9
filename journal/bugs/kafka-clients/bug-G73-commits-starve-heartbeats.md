# G73 and G74: without a coordinator, librdkafka consumers lost their partitions

**Found by** two model testers: after 50 s, six groups stopped for 116 s and repeated 20,000 records.

**Cause.** A connection runs one request at a time, and a commit waited 5 s for the coordinator. After `COORDINATOR_NOT_AVAILABLE`, librdkafka closed the connection with the waiting heartbeat, and sent its commits first on the next one.

**Fix.** The error is `COORDINATOR_LOAD_IN_PROGRESS`, which keeps the connection (`rd_kafka_handle_OffsetCommit_error`). That alone is not enough: librdkafka tries each automatic commit three times, which takes 15 s for every 5.
So a commit or an offset fetch with another request behind it fails as soon as the coordinator has answered nothing for a second.

| option | outcome |
|---|---|
| run heartbeats out of order | rejected: responses must be in order |
| fail every commit at once during an outage | rejected: librdkafka would use up the retries of a synchronous commit in 0.3 s |
| answer the client, and leave the request pending | rejected: its retry after a conflict could overwrite a later commit |

**Cost.** librdkafka reports a failed commit to its application after three attempts, as it does with Kafka. It used to defer the commit for up to its session timeout.

**Test.** `KafkaEndpointFaultTest.requestsThatWaitForACoordinatorStarveNoHeartbeat`.

# G73 and G74: without a coordinator, librdkafka consumers lost their partitions

**Found by** two model testers: after 50 s, six groups stopped for 116 s and repeated 20,000 records.

**Cause.** A connection runs one request at a time, and a commit waited 5 s for the coordinator. After `COORDINATOR_NOT_AVAILABLE`, librdkafka closed the connection with the waiting heartbeat, and sent its commits first on the next one.

**Fix.** Commits and offset fetches with a heartbeat behind them fail as soon as the coordinator has answered nothing for a second. All of those responses leave together, so librdkafka has the heartbeat's before it closes.
Its first commit in a queue still gets the full 5 s: it gives up after six attempts, and with shorter ones a rebalance in an outage of 20 s repeated 147 records. With the full time, one of four groups repeated 9 in one run, which was [another bug](bug-outage-commits.md).

| option | outcome |
|---|---|
| `COORDINATOR_LOAD_IN_PROGRESS`, which keeps the connection | the first fix, and kept for other clients. A model tester found that librdkafka then drops a commit after three attempts, so a rebalance or a close in an outage of 20 s repeated about 600 records (librdkafka-commit-dropped-in-short-outage) |
| run heartbeats out of order | rejected: responses must be in order |
| fail every commit at once during an outage | rejected: librdkafka would use up the retries of a synchronous commit in 0.3 s |
| answer the client, and leave the request pending | rejected: its retry after a conflict could overwrite a later commit |

**Test.** `KafkaEndpointFaultTest.requestsThatWaitForACoordinatorStarveNoHeartbeat`.

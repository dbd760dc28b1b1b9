# An idempotent producer of librdkafka 2.3 ends with "Unable to reconstruct MessageSet"

**Found by** a tester of stock clients, after a pause of one log node and after a restart of all.

**Cause.** librdkafka issue 4736, from 2.2.0 until 2.5.0: the messages of a retried batch get different backoff times, so the client may rebuild only a part of it.

**Wrong guess:** that the retriable refusals of `SequenceGaps` made it likelier. Twenty producers with `linger.ms=400` ran through three pauses and three restarts of all
log nodes. Each was replaced when it failed.

| server | client | batches refused with `NOT_LEADER_OR_FOLLOWER` | failed producers |
|---|---|---|---|
| 0.4.0 | 2.3.0 | 16,776 | 310 |
| 0.5.0, two runs | 2.3.0 | 11,908 and 13,264 | 329 and 290 |
| 0.5.0 | 2.13.2 | 20,898 | 0 |

**Attempts on the server.** The defect needs a usable connection at the instant when the backoff ends, so we tried to deny the client one. Each row is one run of
`tools/known-issues/librdkafka-retries`, with six pauses under 20 producers on three cores.

| server | client | failed producers | longest delivery, s |
|---|---|---|---|
| unchanged | 2.3.0 | 25 | 4.5 |
| closes the connection instead of refusing a batch | 2.3.0 | 17 | 9.5 |
| also delays ApiVersions and Metadata by 1.1 s, beyond `retry.backoff.max.ms` | 2.3.0 | 13 | 27.8 |
| unchanged | 2.13.2 | 0 | 3.2 |

Neither removed the error, and both delay records, so neither was kept. A lighter load with six kills of single nodes, instead of pauses, ended no producer.

**Test.** `tools/known-issues/run librdkafka-retries` is the expected failure. [Client defects](../../../docs/kafka-clients.md#client-defects) names the versions.

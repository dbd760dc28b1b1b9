# Conditional commands

**Problem.** A request that its client had abandoned could delete a recreated topic or undo a later commit. Three fixes had tried to find out whether the client was
still there ([a change number](bug-F1-abandoned-topic-deletion.md), [a wait of 750 ms and a probe byte](bug-request-delayed-past-its-repetition.md), [the same over HTTP](bug-F1-abandoned-http-command.md)).
A proxy defeats all three, and an expected failure showed it.

**Decision.** Ask what the request can have been meant for instead. An HTTP command names its subject's version. A Kafka request names none, but it is newer than its
connection's ApiVersions response, so it is conditional on the state at that time.

## What clients do with a refusal

From their sources, and confirmed for the Python clients by failed runs of `AdminClientsTest`.

| client | ApiVersions on each connection | retries `NOT_CONTROLLER` | survives the close of an idle connection |
|---|---|---|---|
| Java | yes | yes | yes |
| librdkafka admin | yes | no, nor any other error | yes |
| aiokafka 0.10 | yes | no | yes |
| kafkajs 2.2 | only on the first | yes, but not in `deleteGroups` | yes |
| kafka-python 2.3 | only on the first | it tries, and then sleeps until `NodeNotReadyError` because it is still connected | no |

## Options

| option | outcome |
|---|---|
| refuse and close every older connection | [tried before](bug-second-client-deletion-fails.md): two long-lived librdkafka clients fail in turns |
| the same, but close idle admin connections when they become outdated | chosen. The client reconnects before its next request. The changing request is answered 100 ms later, so that the next client does not race with the close |
| close every connection without a handshake before a deletion | kafka-python could never delete a topic |
| delete only topics that are older than the connection, or its own | exact and stateless, but a long-lived client could not delete a topic that another has created, unless every creation closed all idle connections. That includes idle producers, and ends kcat |
| any foreign commit conflicts | a frequent committer starves the others, since each new connection is older than its next commit. Only a connection's first commit counts |
| a hash of the topic's settings as its HTTP version | lowering a retention and raising it again restores the hash, and the delayed command then deletes records. The version is the last command's digest |
| an optional `If-Match` | scripts would be less safe than with the probe. It is required where data can be lost, and `*` opts out |

## Wrong guesses

- That kafka-python retries `NOT_CONTROLLER`. Its deletion may also be the first request of a connection, so that version of the request counts as newer than the accept.
- That a node can repeat every pending request to a new coordinator. It then stored a membership whose members had expired only because the node was cut off.
- That a refusal lets the next request pass as its retry. Two delayed commits arrived a few microseconds apart, and the second passed. The refusal now waits 100 ms, or closes the connection.
- That this would remove 250 lines. It added 187, although the probes are gone: the closes, the clients without a handshake, the HTTP versions and the wait for a coordinator are new.

## Measured

On three log nodes, with no retry in the scripts: two long-lived clients in turns had no error with kafkajs 2.2.4, aiokafka 0.10, and librdkafka 2.3 and 2.13. kafka-python had none if it listed the topics
before each deletion, and failed without that. Four librdkafka clients that recreated their own topics concurrently had 0 errors in 200 requests, in one run.

The [manual](../docs/kafka-clients.md#delayed-requests) lists the requests that no node can tell from new ones. One of them, a group deletion of kafka-python or kafkajs whose close is cut off, was caught by the probe when there was no proxy.

## Admin responses

`KafkaComparisonTest` sends about 60 requests to Apache Kafka 4.2.1 and to Gangway. It found wrong codes for invalid names, duplicate names, unknown topics in CreatePartitions and unknown endpoint types;
missing config types, synonyms and topic ids; and a protocol and subscriptions in groups that were not stable. A request that named a topic twice had been applied.

# Conditional commands

**Problem.** A request that its client had abandoned could delete a recreated topic or undo a later commit. Three fixes had tried to find out whether the client was
still there ([a change number](../bugs/kafka-clients/bug-F1-abandoned-topic-deletion.md), [a wait of 750 ms and a probe byte](../bugs/kafka-clients/bug-request-delayed-past-its-repetition.md), [the same over HTTP](../bugs/coordinator/bug-F1-abandoned-http-command.md)).
A proxy defeats all three, and an expected failure showed it.

**Decision.** Ask what the request can have been meant for. An HTTP command names its subject's version. A Kafka request names none, but it is newer than its
connection's ApiVersions response, so it is conditional on the state at that time. After a conflict the node probes the client. A client that retries is then refused, which is safe behind a proxy too.
For the others, the probe's time replaces that of the ApiVersions response. The first version had no probe, and [was wrong](#why-the-probe-came-back).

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
| refuse and close every older connection | [tried before](../bugs/kafka-clients/bug-second-client-deletion-fails.md): two long-lived librdkafka clients fail in turns |
| the same, but close idle admin connections when they become outdated | the first version (d7da7caf). The client reconnects before its next request, and the changing request is answered 100 ms later. Safe behind a proxy for librdkafka and aiokafka too, but it is a race |
| probe after a conflict, and refuse only clients that retry | chosen. No live client depends on timing. librdkafka, aiokafka, kafka-python and kafkajs stay exposed behind a proxy that holds a close |
| also refuse them, but only if another client has deleted that name since the connection opened | [tried](#refusing-the-deletion-of-a-recreated-topic). Two long-lived clients that recreate a topic in turns send exactly that, so their deletions fail. Sparing only a recreated topic that has records would still leave groups, clients without a handshake, and a deletion that found no topic |
| close every connection without a handshake before a deletion | kafka-python could never delete a topic |
| delete only topics that are older than the connection, or its own | chosen, with the probe. It is exact and stateless. Without the probe, a long-lived client could not delete a topic that another has created, unless every creation closed all idle connections, which ends kcat |
| any foreign commit conflicts | a frequent committer starves the others, since each new connection is older than its next commit. So any commit causes a probe, and after it only a connection's first commit counts |
| a hash of the topic's settings as its HTTP version | lowering a retention and raising it again restores the hash, and the delayed command then deletes records. The version is the last command's digest |
| an optional `If-Match` | scripts would be less safe than with the probe. It is required where data can be lost, and `*` opts out |

## Wrong guesses

- That kafka-python retries `NOT_CONTROLLER`.
- That a node can repeat every pending request to a new coordinator. It then stored a membership whose members had expired only because the node was cut off.
- That a refusal lets the next request pass as its retry. Two delayed commits arrived a few microseconds apart, and the second passed. A refusal now closes the connection of a client that retries, and no response but the first ApiVersions moves the reference time.
- That this would remove 250 lines. The first version added 187 although it deleted the probes, and they came back.

## Why the probe came back

On an idle host the first version had no error with two long-lived clients in turns (kafkajs 2.2.4, aiokafka 0.10, librdkafka 2.3 and 2.13). A review found these faults:

- On a loaded host, librdkafka's offset reset got `COORDINATOR_NOT_AVAILABLE` in `AdminClientsTest`: it came before the close of its connection. A longer delay would not help, since a close can
  always cross a request. Every new committer of any group closed all idle admin connections.
- A long-lived kafka-python client could not delete a recreated topic, since it survives neither a refusal nor a close.
- To keep refusals rare, it had ignored conflicts that the probe had caught without a proxy: a topic that is created after its deletion was sent, commits before a group deletion of kafka-python or kafkajs,
  further commits of an older connection, and a failover before a commit that lowers no offset. Each lost records or offsets. HTTP commands without `If-Match` had lost their probe too.
- A commit was sent again without a new check of the group's members, and once for each partition that another connection had committed.

Behind a proxy, an abandoned request and one of a waiting client [are the same packets](../bugs/kafka-clients/bug-request-delayed-past-its-repetition.md#a-close-that-is-delayed-for-longer). So a client that retries nothing
either fails in ordinary use or is exposed there. `KafkaEndpointFaultTest` has that as expected failures. The probe costs 750 ms per conflict, which for kafka-python and kafkajs is nearly every deletion.

`AdminClientsTest` then passed in 3 of 3 runs on three or two loaded cores, with a kafka-python client that no longer lists the topics first. kafkajs was not run again.

## Refusing the deletion of a recreated topic

The last idea for F1 was to refuse a deletion by name, retriably, if the topic is newer than the connection's last Metadata response. The prototype changed `ChangeSender` in two places:
such a response made the existing topics known, and a probe no longer did. `check_admin_clients.py` then ran with librdkafka 2.14.1 against a cluster.

The second client's deletion of the topic that the first had recreated failed with `NOT_CONTROLLER`, which librdkafka does not retry. It sends no Metadata request before a deletion, so the log cannot tell
it from an abandoned one. Two further runs failed one step earlier, on a topic that was new and not recreated; the idea would spare that step, but not the next. So F1 stays, and the prototype was discarded.

## What remains of F1

After the probe, only a connection's first commit was a conflict, so an abandoned group deletion of the Java client could still delete later commits. That client retries a deletion, so every commit now refuses it.
It fails only while another client commits between each of its handshakes and its request, and such a group exists again at once.

The other cases have no fix. Each has two runs in which the log receives the same packets, since the proxy acknowledges for its client. The request must fail in the run in which the client has left, and succeed in the one in which it waits.

| request | why a refusal breaks the second run |
|---|---|
| any of librdkafka, aiokafka, kafka-python or kafkajs | their admin clients retry nothing |
| the Java client's commit without a membership, after a further commit of an older connection | an offset reset is the same request as the automatic commit of a consumer that assigns its own partitions, which is not retried. One of two such consumers would fail at every interval |

## Admin responses

`KafkaComparisonTest` sends about 60 requests to Apache Kafka 4.2.1 and to Gangway. It found wrong codes for invalid names, duplicate names, unknown topics in CreatePartitions and unknown endpoint types;
missing config types, synonyms and topic ids; and a protocol and subscriptions in groups that were not stable. A request that named a topic twice had been applied.

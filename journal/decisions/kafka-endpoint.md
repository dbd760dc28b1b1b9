# The Kafka endpoint

## Validating every record

Checking only the batch checksum is cheapest, but a producer computes that checksum over whatever it sends. A stored
batch with broken framing stops every stock consumer of the partition for good. So the endpoint walks every record,
and decompresses to do so.

Measured on batches of 200 values of 48 bytes, checksum included (AMD EPYC, JDK 17, three runs):

| codec | ns per record |
|---|---|
| none | 17 to 24 |
| lz4 | 37 to 62 |
| snappy | 97 to 203 |
| zstd | 165 to 224 |
| gzip | 211 to 255 |

At 2M events/s over three leaders that is under 2% of each loop without compression, and 17% with gzip. Moving it to
the I/O threads is the next step if compressed input matters.

The endpoint decompresses with the Java consumer's own streams, so that it accepts what that consumer can read. The
snappy stream allocates whatever size a block declares: 5 bytes could have requested 2 GB and ended the process. The
declared sizes are therefore summed first. Kafka's generated request parsers have the same kind of fault, since they
limit a list's length only by the bytes that remain; `RequestReader` caps lengths and the field count.
One run of 500,000 mutated requests, and of 500,000 mutated batches per codec, found no escaped exception and no accepted
batch that the Java consumer's parser refuses. The fuzzer missed one crash that we found by reading: a 32 KB topic name of
invalid UTF-8 grows when it is decoded, and the encoder then throws on the response that echoes it. Strings are now decoded strictly.

## Fetch

Reasoned about, not measured:

- Incremental fetch sessions save listing idle partitions. A job's output has rows in nearly every partition in every
  epoch, so they would save little and add state. Every fetch is a full one, and reads only the partitions whose end offset moved.
- Responses are in order, so a Metadata request behind a long poll would wait up to 500 ms, just after a failover.
  Any other request on the connection ends the poll, and so does a change of the topology.
- A node that is appointed leader but still taking over holds the fetch. An error would make the Java consumer retry in a loop.

## Consumer groups through a failover

| option | consequence (reasoned) |
|---|---|
| store only offsets | the next node does not know the members. They lose their partitions without committing, and read up to 5 s of records again |
| the next node adopts whoever sends a heartbeat | it cannot know who is missing, so it must stall for a heartbeat interval or assign a partition twice |
| store the membership at each rebalance | one more Raft entry per rebalance; the next node continues the generation |

We chose the last. The test stops the group's node, and checks that the generation is unchanged and that no uncommitted
record is repeated. On a real cluster with TLS we killed and restarted each of three log nodes in turn, once with `kcat -G`
and once with a kafkajs group. They received 30,000 and 25,000 records from an idempotent producer, each exactly once.

## Error codes

Clients print their own text for most codes, so the code is the message. For a write to an output topic,
`POLICY_VIOLATION` carries our explanation to Java clients, which discard it with `TOPIC_AUTHORIZATION_FAILED`.
For transactions we chose `TRANSACTIONAL_ID_AUTHORIZATION_FAILED` because both clients fail at once on it. kcat prints our
explanation; the Java producer does not.

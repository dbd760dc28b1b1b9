# Review of what the code assumes about Kafka, Avro and the schema registry

## Problem

The Kafka endpoint, the bridge and the registry support were tested mostly against our own reading of their protocols. Someone who had not written them compared
the code with the source of kafka-clients 4.2.1, Confluent's error codes and public reports of its converter. The rules of Avro's specification and of Kafka's broker were applied
from knowledge, without their text at hand. No real registry was run.

## Wrong assumptions

| assumption | fact | change |
|---|---|---|
| No client selects Produce 0 to 2 | librdkafka with `api.version.request=false` does, and lost its connection | They are served. kafka-clients 4 cannot encode them, but still has their record classes. Its iterator decompresses without a limit, so ours does that. `KcatTest.producesMessageSets` |
| Every LZ4 frame has a valid header checksum | Clients of magic 0 compute it wrongly, and brokers ignore it | Ignored for magic 0 |
| Every producer retries `KAFKA_STORAGE_ERROR` | Produce version 4 announces that a client knows it | Earlier versions get `NOT_LEADER_OR_FOLLOWER` |
| After a truncation of the source, the bridge can continue at its own offset | `LogTruncationException` names an earlier offset, from which other records follow | With `--accept-data-loss` it continues there. Not tested: it needs an unclean election |
| In a reader's union, any record can read a record of another namespace | Records match by unqualified name. `v1.Bank` was read as `v2.Card`, all of whose fields had defaults | The branch with the same name comes first |
| A writer's schema is a record | A topic with several event types has a union. One branch with the id let another take the default, and `verify` called all such records malformed | Each branch is resolved alone |
| A subject needs no escaping (`verify` only) | That of a reference may contain `/` | Escaped |

## Limits, now in the manual

- Kafka Connect's Avro converter asks for a schema's version under the topic's subject, and unique rows have none. Registering the writers' schemas there could be refused as incompatible,
  since they arrive in any order, and would then stop the job.
- Confluent's newer clients can put a schema GUID into a header. Such records are `malformed`.
- Kafka deletes by record timestamp, so the exported rows of an old backfill may be past their retention at once.

## Assumptions that held

| subject | assumption |
|---|---|
| export | `initTransactions` returns after the previous transaction's markers, so the last stable offset covers the stored position. A failed send fails the commit |
| import | `ConsumerRecords.nextOffsets` passes aborted records and markers. An end offset includes open transactions, so one of them holds the progress |
| groups | a static member that restarts causes no rebalance while the protocol stays; a JoinGroup without a rebalance timeout uses its session timeout; a commit without a generation needs an empty group |
| registry | 40401 and 40403 are its codes for a missing subject and schema; `schemaType` is absent for Avro |
| Avro | aliases, enum defaults, promotions and union defaults follow Avro's library, with which `AvroTranscoderTest` compares random datums |

The group takes the leader's first common assignor where Kafka takes a vote, and rebalances when a follower rejoins unchanged. Clients accept both.

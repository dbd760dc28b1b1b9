# Copying from and to Apache Kafka

## Problem

A team's events are in its own Kafka cluster. Kafka Connect could copy them, but at least once, and a 65 s pause of it left six authorizations without a count row:
the watermark followed our clock while the records waited in Kafka. The options below were reasoned, not measured.

## Appending each record once

| option | outcome |
|---|---|
| workers read Kafka directly | rejected: a replay must see the same clock and events, which only our log stores |
| a stock idempotent producer, with offsets in a consumer group | rejected: the offsets are not atomic with the records, and a restart gets a new producer id |
| a fixed producer id, with the source offset as sequence | rejected: Kafka's offsets have gaps, and an evicted producer continues at any sequence |
| an expected offset in a header of each record, with a stock producer | rejected: after one batch is refused, the producer sends the next. It is accepted if another process has meanwhile appended as many records |
| **one batch at a time, appended only at an expected offset, with the position in its last record** | chosen. The log stores nothing new, and needs no lease or epoch |

The price is a client below `KafkaProducer`, from classes that kafka-clients does not keep stable, and one round trip for each batch of a partition.

## The watermark

| option | outcome |
|---|---|
| a longer `producer_timeout` | rejected: any limit makes records late after a longer outage |
| the newest event time of each partition | needs no help from the bridge, so `mode: bridged` uses it for other tools. An idle partition stops it, and a producer's fast clock moves it |
| **the time at which the bridge asked for end offsets that it has since reached** | chosen. It is the log's own rule, applied at Kafka, and it is stored in the records |

That time is taken from the log's acknowledgements and the monotonic clock, so the bridge's wall clock does not matter. When a broker returns, its end offsets do not yet include
what producers have buffered. So progress waits for `--retry-timeout` after a failed probe, a new leader epoch, or a start, before which the bridge knows nothing.

A header alone cannot protect history, since a live job's watermark has followed the clock before the first batch. That is why `mode: bridged` exists besides it.

## The export's position

`sendOffsetsToTransaction` is the usual way. But Kafka expires the offsets of a group without members after 7 days, and the export would then repeat every row. A compacted topic does not expire.

## Check of the original case

One run, with a `live` job, `max_out_of_orderness: 1s` and `--from latest`: `load --rate 3000 --duration 85s` wrote to a Kafka broker, and the import was paused for 65 s. None of the 255,000 records
was late, `verify` printed `EXACT`, and Kafka's copy of `card-counts` had as many rows as ours, 252,374. Latency and the highest rate of one bridge process were not measured.

## Latency

One run each at 10,000 events/s on a busy host (`benchmarks/suites/bridge`), in ms:

| progress | P50 | P99 | cores of the import | late records |
|---|---|---|---|---|
| every 100 ms | 160 | 254 | 0.23 | 7 |
| as often as each partition has a record, up to every 10 ms; a pause of Kafka holds it from 30 ms instead of 200 | 94 | 276; three later runs had 153 to 234 | 0.40 | not noted; 0 to 16 in the later runs |

A fixed 10 ms was rejected without a measurement: an idle partition would store 8.6 million records of progress a day. The two changes were made together. The
lower threshold probably causes much of the tail, since a pause then delays rows by three times its length.

# Holds that trust no clock or timestamp

## Problem

[G11 and G12](../bugs/late-records/bug-G11-G12-timestamps-end-hold.md): the log took a batch's timestamp for its creation time. [G13](../bugs/late-records/bug-G13-connection-limit.md): it closed connections without a hold.

**Invariant.** A hold covers what the monotonic clock shows. A timestamp may only lengthen it, within a bound. Every retriable error and every close of a possible producer is reported.

## The end of a silence for Java producers

| option | outcome |
|---|---|
| the log's clock in place of the node's | rejected: it still trusts the timestamp |
| **count the request timeout from the batch's arrival** | chosen. Alone it doubles the wait of every producer that the silent node blocks, such as one that waits for each send |
| **also end the wait once the producer has continued its sequence in every moved partition** | chosen. A waiting batch would leave a gap, so this is exact |
| cap the wait at the 55 s of a producer without evidence | rejected: a producer that first sends at 40 s, and is refreshed by its timer or another topic, would be late. 0.6.0 covered it |

The remaining cost is a true conflict. A batch that arrives at 35 s may be the retry of a request from the failure, or follow a refresh while another partition's request from 34 s still waits. Only its timestamp tells them apart.

Seconds from a log host's power loss until `committed_watermark` is within 3 s of the clock. Default Java producers, `max_out_of_orderness: 2s`, each cluster on one core, one run each. No run had a late record.

| producers | 0.6.0 | now |
|---|---|---|
| four keyed ones at 5 records/s, 12 partitions | 33.7 | 33.6 |
| one at 1 record/s, one partition | 38.9 | 38.3 |
| one sticky one at 1 record/s, on one of the silent node's four partitions | 39.4 | **68.8**, above the promised 60 |

## The start of a refusal's hold

| option | outcome |
|---|---|
| always inherit the earliest hold | rejected: the idle producers that a drain refuses one by one for 12 s would stop results throughout, and one broken client for ever |
| chain all refusals of a topic | rejected for the same reason |
| **chain those of one connection and partition until an append, and reach back to a fault that has just ended** | chosen (`RefusalAges`) |

The timestamp still raises the age, so no hold is shorter than that of 0.6.0 within the limit of 327 s. An ongoing silence is not inherited: its refusals would defeat a short `failover_timeout`.

With 24 keyed Java producers at 1 record/s, a leader's pause of 5 s was caught up after 9.2, 9.2 and 9.5 s, against 8.9, 8.9 and 9.4 with 0.6.0, and no record was late. Drains were not measured.

## Closed connections

A closed client is unseen until it reconnects, and librdkafka doubles its backoff up to 10 s. So a close at a limit begins a period that the node reports as a repeated refusal, with no new format.

| option | outcome |
|---|---|
| a `reconnect` fault | rejected: 12 s for each close, and peers cannot be told of it |
| end the hold after 75 s of closes | rejected: every producer that is refused afterwards would be late, however short its wait |
| **limit the age to 75 s** | chosen. Results then trail by 77.5 s for as long as the node stays at its limit, and never stop |

The period first lasted 1.5 s plus twice its length, on the assumption that a backoff doubles. A model tester measured gaps of 0.3, 1.1, 4.7 and 8.7 s, and about 300 late records of 985 after 16 s at the limit.
It now lasts 11.5 s after each close. So one close at a limit delays results by 14 s instead of 4.

A certificate that may write no topic holds nothing. A malformed request holds only the topics that its connection has written, so a port scan holds nothing.
The close of such a certificate after a pause of the node counted as a timeout, which inherits earlier holds; it no longer does.
Closes for isolation do not mark producers as irregular: that would turn the short hold of steady producers after a partition into 12 s.

## What still trusts timestamps

`ClientQueue` tells a saturated producer with a queue from one with an idle partition by differences of timestamps. It now ignores them while they outrun the monotonic clock. Timestamps that gain
about as fast as the queue grows still hide it, since they give the same requests as a prompt producer. Ignoring them always would delay the rows of every saturated sticky producer by up to 1 s.
`ReadClockTest.timestampsThatGainAsFastAsAQueueGrowsDoNotHideIt` is the expected failure. The adoption of a [clock step](../bugs/clocks/bug-K2-reversed-shared-clock-step.md) needs timestamps by its nature.

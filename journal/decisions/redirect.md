# Moving clients off a silent host

## Problem

A log host that neither answers nor resets its connections stopped results for `failover_timeout`, 75 s, against a promise of 60 s. librdkafka waits 60 s for a request, and Java 30 s.
[F78](../bugs/late-records/bug-F78-power-loss-stall.md) called that unavoidable.

## What the clients do

From the source of librdkafka 2.0.2, 2.3.0, 2.5.0 and 2.13.2. Java's rules are from its behaviour in these runs and in [F70](../bugs/late-records/bug-F70-stale-metadata-after-hold.md).

| client | rule |
|---|---|
| every librdkafka | closes the connection of a broker whose address changes (`RD_KAFKA_OP_NODE_UPDATE`), retries its requests, and refreshes its metadata |
| from 2.5 | applies the endpoints of any Produce or Fetch response in which a partition names a leader, also a successful one |
| from 2.10 | drops the brokers that Metadata omits, and with them its group's connection |
| before 2.10 | finds a broker with an unknown id by its address, and changes that broker's id. Its group has a connection of its own, which no address change reaches |
| Java | ignores hints on success, and waits `request.timeout.ms` for any request. A new client tries one bootstrap server at a time, for about 10 s |

## The redirect

| option | outcome |
|---|---|
| a closed port, as in the prototype | rejected: another process may own it, and a port mapping does not carry it |
| a second port on each node | rejected: every firewall, mapping and service would need it |
| **the answering node's `kafka_address`** | chosen. The client has just reached it, and has accepted its certificate. An older librdkafka gets it only for a broker that was alive during the connection, so that it knows the id |
| the same for every client | rejected: Java and the Python clients keep their connection by id, and would ask the silent host for metadata |

A node that returns needs nothing: Metadata and hints name its own address again.

The redirect replaced the refusal of idempotent librdkafka producers. Java still needs that refusal. Consumers keep their one error too: a consumer that uses the silent node only for its group has no connection that an address change would close, and so refreshes nothing.

**What failed.** In the first run, a producer sent its last two records and began to close 70 ms after the failure, before the failover. It got no further response, and waited 61 s. Its responses now wait for the failover, as Metadata did.
That leaves the 300 ms before the failure is detected.

## The end of the hold

| option | outcome |
|---|---|
| a shorter `failover_timeout` | rejected: it makes the records of every other client late |
| a rule in the reader | rejected: it sees one partition, and needs a new stored format |
| wait until every connection to a live node has had its redirect | rejected by arithmetic: a burst of five records misses one of three nodes with a probability of 13%, so some of 20 idle producers stay unconfirmed beyond 60 s |
| close idle connections, so that their clients refresh | rejected: librdkafka may send that request to the silent node, and Java may then [retry only that node](../bugs/late-records/bug-F70-stale-metadata-after-hold.md) |
| **the log compares rosters, and reports the silence as ended** | chosen. Readers and stored formats are unchanged. [The rules](../../docs/log.md#the-end-of-a-silence) |

Default librdkafka producers have no id, so they are only counted. At first any connection counted, and [one that started stood in for one that waited](../bugs/late-records/bug-quiet-anonymous-producer.md). Now only steady ones count. The measurements below are from before that change.

**What failed.** The successor stopped counting at the number that it expected. Its peer had a copy of the roster from another moment, expected more, and held for 75 s in one of three runs, although every client had moved in 3 s (`FailoverEvidenceTest`).

## Java producers that start

The fleet restarts a tenth of its producers, with the silent host among their bootstrap servers. A third of them wait 8 to 17 s for it, and send nothing to any other node meanwhile.
They were nearly all of the late records of release 0.5.0 in that test, and they arise at a constant rate for as long as the host is silent.

So for such a topic, an earlier end of the hold means more late records, and no evidence can precede them. Right rows win: a Java producer that closes or starts keeps the hold at `failover_timeout`.
The cost falls also on topics that bootstrap through a load balancer, which the log cannot tell.

## Measured

[The measurements](../measurements/up-to-0.5.0.md#faults) have the stalls. These are the longest acknowledgements with default settings and one silent leader, over TLS with a certificate for each node's own host name, in one run on overloaded cores.

| client | s |
|---|---|
| librdkafka 2.13.2 and 2.6.1, idempotent or not | 4.5 to 5.3, most of it the failover itself |
| 2.0.2, idempotent; not idempotent | 4.9; 60.3 |
| 2.3.0, idempotent; not idempotent | 4.0 to 5.3; 5.4, by chance, since in another run it waited for the node's return |
| aiokafka; kafka-python | 40.1; 30.2, their request timeouts |

With the node's return after 10 s, the redirected clients took 1.6 to 2.4 s, and all others, kafkajs included, under 14 s. No client lost or repeated a record in either run. kafkajs did not finish the first one within 160 s, and overload spoiled the control run.

The fault matrix, with 40 producers. Late records are those after the fault:

| load | 0.5.0: stall, s; late records | now | without the rule for Java producers that start |
|---|---|---|---|
| librdkafka 2.13.2 | 75; 13, 4, 10 | 5 to 12; 2, 2, 0, 2 | |
| Java, keyed | 75; 12 | 75; 656 | 49; 191 |
| Java, keyless | 75; 452, 480 | 75; 351 | 61; 600, on overloaded cores |

Java's counts depend on which restarts draw the silent host, so these few runs compare nothing: with 100 producers, 0.5.0 had 141 to 1,228. The case for that rule is the argument above.

## Sporadic producers without an id

Counting only steady connections made every librdkafka fleet without idempotence wait 75 s. A second count now covers **all** connections of the silent node. One on a live node matches if it had spread 8 batches
over that node before the silent node's last report, and then sends a batch for a moved shard. Such a producer has missed the silent node with a probability of 2^-8. The hold ends when either count is complete, so none is longer than before.

`tools/fault-matrix/run LOAD partition-permanent --producers 40 --workers 1 --source max_out_of_orderness=150ms`, with librdkafka 2.14.1. Nodes, load and recount shared three cores, in most runs with builds or simulations too.
Each cell is in the order of the runs, which did not alternate with those of 0.5.0. Late records are those of the fault.

| load | events/s; seconds before the fault | stall, s | catch-up, s | late records | 0.5.0: stall, s; late records |
|---|---|---|---|---|---|
| librdkafka, default | 600; 150 | 75 | 87 | 0 | 75, 75, 75; 14, 0, 0 |
| the same | the fleet's own rate; 200 | 29, 51 | 95, 95 | 0, 0 | not run |
| librdkafka, idempotent | 600; 30 | 15, 31, 26 | 15, 37, 67 | 0, 0, 0 | not run |
| Java, keyed | 600; 30 | 75, 75, 75 | 79, 78, 86 | 170, 29, 110 | 75, 75; 187, 0 |

Catch-up ends with the last row above 250 ms. The input floor's P99 was 0.7 to 1.2 s in the three runs whose catch-up is far beyond their stall, so the cores did not let those show it.
**So three runs within 60 s are not shown for any client.** The rate was raised after the first run: at 600 events/s a producer that restarts can end before it has sent 8 batches to each node. That this caused the 75 s is a guess.

Two limits remain:

- A default librdkafka producer that has just started may be connected only to the silent node. No live node can reach it, and it retries after 60 s. A hold that ends earlier makes its records late.
- In the Java runs, 308 of 309 late records left on a new connection, at most 17 s after their events, and began after or just before the end of the hold. Such starts recur while the host is silent, so each second less of hold adds late records. A catch-up within 60 s and no more late records than with 75 s exclude each other for this load.

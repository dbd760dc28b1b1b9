# A quiet librdkafka producer without an id has late records after a log node falls silent

**Status:** fixed. `ProducerFailoverTest` has the cases of a producer that starts, one that resumes, and one that rarely uses the silent node.

**Found by** a model, by reading the [rules for the end of a silence](../../decisions/redirect.md#the-end-of-the-hold). No run with real clients has isolated it.

**Cause.** Such producers are only counted. If one sends its last records to the silent node, and nothing to a live one, it gets no redirect, and retries after `socket.timeout.ms` (60 s).
A producer that started or resumed meanwhile was counted in its place, so the hold ended after seconds. Release 0.5.0 held for `failover_timeout`.

**Fix.** A count is exact if only members of the counted set are counted. So a connection counts only if its producer must have been among those of the silent node:
it was steady on this live node in the 8 s before the silence, and it is steady on the moved shards after it. Every other producer that the silent node reported has no match, and the hold lasts for `failover_timeout`.
The rule that a dedicated anonymous producer never returns is deleted, since nothing stands in for it now.

One case remains: a producer that wrote steadily to the live node only, for 10 s, and begins to write steadily to the silent node's partitions during the hold, while another one waits. Its requests are those of two producers that have moved.

| option | why not |
|---|---|
| count every connection from before the silence | a producer with one record for each of two nodes looks like two producers with one record each |
| also await all idle connections, and count those with a long history | exact, and would end a fleet's hold with its last idle producer's next burst. But any producer that started in the last seconds has no history, which by arithmetic is half of the fleet's runs |
| close an idle connection, so that its client refreshes its metadata | librdkafka may send that request to the silent node, and the new connection is not the old one |
| identify a producer by its host and `client.id` | the default id is the same for all, and processes share hosts |
| the correlation id, which a broker handle keeps when it reconnects | the handle reconnects only if it still has a partition, which races with the metadata refresh |
| the client instance id of telemetry (KIP-714) | it is sent on one connection only |
| always wait 60 s for these producers | every silent host would break the promise to catch up within 60 s |

**Cost** ([since reduced](../../decisions/redirect.md#sporadic-producers-without-an-id)). Steady producers wait 2 s longer. A topic with a new, slow or sporadic producer without an id waits for 75 s, as in 0.5.0, and the fleet load has such producers. `enable.idempotence=true` avoids that, since each such producer is awaited by its id.

`tools/fault-matrix/run librdkafka partition-permanent --rate 600 --workers 1 --source max_out_of_orderness=150ms`, with librdkafka 2.13.2 on four shared cores, one run each:

| producers | stall, s | late records |
|---|---|---|
| 4, all steady | 7.3 | 0 |
| 40, of which 4 are sporadic and 4 restart | 75 | 0 |

An earlier pair of runs shared those cores, and a disk test that stalled syncs for up to 25 s. They stalled for 14.8 and 75 s, with 25 and 12 unexplained late records, whose cause was not examined.

**Not a fault of the log:** the first records of a new idempotent librdkafka producer can wait about 510 ms. They [do so with librdkafka's own mock broker](../../measurements/promise-check-0.6.0.md#what-the-first-check-found), so they would not have reached an idle, healthy log in time.

## A30: the remaining case cannot be fixed within 60 s

Take two runs with default librdkafka producers on one host. In the first, one producer writes to both nodes. In the second, one writes only to the node that falls silent, and another only to the live node, until it also uses the moved
partitions. A Produce request without idempotence names no producer, and correlation ids count each broker's requests apart. So every node receives the same bytes at the same times in both runs, until the quiet producer's timeout after 60 s.
It has no connection on which a live node could tell it anything. So a rule that ends the first hold before 60 s makes records late in the second run. The error of 2^-8 is the same pair of runs, drawn by a random partitioner.

Counting by source address and `client.id` would separate the runs only for producers on different hosts, and needs a new roster field. It was not built.
The exact rule is to delete both counts. Every topic with a default librdkafka producer would then stall for over 60 s instead of 7, against the brief's promise. Corrections repair the late records, and `enable.idempotence=true` avoids them.

**Open.** `ProducerFailoverTest.producerThatStartsToUseTheMovedPartitionsIsNotCountedForAQuietOneWithoutAnId` is the second run, as an expected failure.

That case is the known issue anonymous-producers.

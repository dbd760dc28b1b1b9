# A quiet librdkafka producer without an id has late records after a log node falls silent

**Status:** open. `ProducerFailoverTest.producerThatStartsIsNotCountedForAQuietOneWithoutAnId` is the expected failure.

**Found by** a model, by reading the [rules for the end of a silence](../../decisions/redirect.md#the-end-of-the-hold). No run with real clients has isolated it.

**Cause.** Such producers are only counted. If one sends its last records to the silent node, and nothing to a live one, it gets no redirect, and retries after `socket.timeout.ms` (60 s).
A producer that starts or resumes meanwhile is counted in its place, so the hold ends after seconds. Release 0.5.0 held for `failover_timeout`. The records are reported and corrected.

A client that first retries after the hold is a stated exception, but only for 1% of a topic's producers. With one quiet producer and one that starts, it is half of them.

| option | why not |
|---|---|
| count only connections that were active before the silence | another producer's old connection can still stand in. And a producer that became idle just before the failure looks like one that waits, so a fleet would nearly always stall for 75 s |
| identify a producer by its host and `client.id` | the default id is the same for all |
| always wait 60 s for these producers | exact, but every silent host would then break the promise to catch up within 60 s, with librdkafka's default settings |

`enable.idempotence=true` avoids it, since each such producer is awaited by its id.

**Not a fault of the log:** the first records of a new idempotent librdkafka producer can wait about 510 ms. They [do so with librdkafka's own mock broker](../../measurements/promise-check-0.6.0.md#what-it-found), so they would not have reached an idle, healthy log in time.

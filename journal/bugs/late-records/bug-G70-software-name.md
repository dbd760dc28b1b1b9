# G70: librdkafka under its application's name got no redirect

**Found by** a model tester: with ClickHouse's `client.software.name`, a paused log node stalled results for 60 s instead of 0.8.

**Cause.** `ClientView` knew librdkafka only by its name and version, and an application may replace both.

**Fix.** A client also counts as librdkafka if it sends ApiVersions 3 with a correlation id above 0, and only Produce 10 with one partition in each request. The reproduction stalls for 1.0 s.
With 10 records/s, where the hold needs evidence, results caught up 6.1 s after a power loss.

**What failed.** A redirect for every client but Java: nothing shows that others follow it, and `otherClientsGetNoRedirect` forbids it.

**Limit.** Under another name, librdkafka before 2.5 is not recognized, nor a later one that uses other versions. They wait as before.

**Test.** `WireProtocolTest.librdkafkaWithTheNameOfItsApplicationIsRedirected`. Its client began with the correlation id 0, which librdkafka never sends; it now has one case for each trait of the handshake and the versions.

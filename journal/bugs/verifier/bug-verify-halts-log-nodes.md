# `verify` halted every log node if the job's schema exceeded 32,767 bytes

**Found by** a tester of f3278a82, which introduced it. No release has that request.

**Symptom.** With a schema of 36,622 bytes, all three log nodes exited with `'value' field is too long to be serialized`.

**Cause.** DescribeConfigs for `job:NAME` put the schema into one Kafka string. The serializer's exception reached the event loop, and the client retried on each node.

**Fix.** A response that cannot be encoded closes only its connection, for every API. The schema is sent in chunks of whole code points, which `verify` concatenates.

**Tests.** `WireProtocolTest.unencodableResponseClosesOnlyItsConnection`, and `TlsTest` with a schema of 120 KB.
Two other triggers caused no encoding error: a long config name in CreateTopics, and invalid UTF-8, which the request parser refuses.

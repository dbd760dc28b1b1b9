# A member's second join halted every log node

**Found by** a model tester of the [follower's rejoin fix](../log/bug-follower-rejoin.md), which caused it. A group with JSON metadata, as leader elections use, halted three of three log nodes within 2 s, since the member retried at each.

**Cause.** `ConsumerGroupMember` parses subscriptions and assignments, and caught only `SchemaException`. Kafka's generated readers throw a plain `RuntimeException` for an invalid length.
A static member's restart and a commit without a member id reached the same parsers. The existing fuzzer sends single requests, so it never had a stable group.

**Fix.** One method parses both, and any failure means "not a consumer's format". No other code parses these bytes.

**Test.** `GroupFuzzTest` sends random sequences of well-formed requests with such payloads, and fails without the fix.
`KafkaRequestFuzzTest` generates every advertised API and version from its schema, against the production log nodes and coordinators. It found no further halt.

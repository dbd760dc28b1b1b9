# G86: DescribeGroups gave no member's host

**Found by** a model tester, in a comparison with Kafka.

**Cause.** A connection did not expose its peer's address.

**Fix.** A member keeps the address of its join. It is stored from cluster version 8, so a member that has joined earlier has none after its group has moved.

**Test.** `WireProtocolTest.describedMemberHasTheHostOfItsClient`.

# F96: a certificate read the offsets of topics that it may not consume

**Found by** a model tester.

**Cause.** `OffsetFetchHandler` checked only the group.

**Fix.** A named topic without the permission gets `TOPIC_AUTHORIZATION_FAILED`, and a request for all offsets omits it.

**Test.** `AuthorizationTest.restrictedConsumerCommitsOnlyItsTopicsInItsGroups`.

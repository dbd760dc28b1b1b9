# A deletion by topic id deleted a new topic of the same name

**Found by** a model tester, who recreated a topic while a deletion of its former id waited in a log node. The new topic and its acknowledged records were deleted.

**Cause.** The log node resolved the id to a name in its own view, and forwarded only the name.

**Fix.** `NodeMessage.DeleteTopic` carries the expected id, and the coordinator compares it. The client gets `UNKNOWN_TOPIC_ID`. The other requests that accept a topic id forward no name.

**Test.** `KafkaEndpointFaultTest.deletionByIdKeepsANewTopicOfTheSameName`.

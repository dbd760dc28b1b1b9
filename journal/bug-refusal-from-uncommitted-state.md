# "Already exists" and "does not exist" came from uncommitted metadata

**Found by** a model tester, who sent one topic change from two Kafka clients to a leader that was cut off from its peers. The first never committed, but caused the refusal of the second.

**Cause.** The leader decides on the proposed state. Only successes and refused job submissions waited for a commit.

**Fix.** A final refusal of a Kafka request or an HTTP command follows the commit of an empty command. If the term ends first, the client gets a retriable error.
The refusals of `accept-data-loss` and of the first step of `abandon-replicas`, and the plan of an update, are still sent at once.

**Tests.** `TopicCommandsTest.uncommittedDeletionCausesNoRefusalOfAKafkaRequest` and `uncommittedDeletionCausesNoRefusalOfACommand`.

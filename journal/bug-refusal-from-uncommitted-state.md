# "Already exists" and "does not exist" came from uncommitted metadata

**Found by** a model tester, who sent one topic change from two Kafka clients to a leader that was cut off from its peers. The first never committed, but caused the refusal of the second.

**Cause.** The leader decides on the proposed state. Only successes and refused job submissions waited for a commit.

**Fix.** A final refusal of a Kafka request or an HTTP command follows the commit of an empty command. If the term ends first, the client gets a retriable error.
So does the plan of an update.

**Open: refusal-during-rollback.** A refused command must not append to metadata that is rolled back. Until the loss is accepted, refusals are therefore sent at once,
also by a leader that has lost its majority. They change nothing. `MetadataRollbackTest.isolatedLeaderGivesNoFinalRefusalDuringARollback` is the expected failure.

**Tests.** `UncommittedStateTest`, `TopicCommandsTest.uncommittedDeletionCausesNoRefusalOfAKafkaRequest` and `uncommittedDeletionCausesNoRefusalOfACommand`.

# "Already exists" and "does not exist" came from uncommitted metadata

**Found by** a model tester, who sent one topic change from two Kafka clients to a leader that was cut off from its peers. The first never committed, but caused the refusal of the second.

**Cause.** The leader decides on the proposed state. Only successes and refused job submissions waited for a commit.

**Fix.** A final refusal of a Kafka request or an HTTP command follows the commit of an empty command. If the term ends first, the client gets a retriable error.
So does the plan of an update.

**refusal-during-rollback (fixed).** During a rollback, refusals were at first sent at once, on the assumption that nothing may be appended to rolled-back metadata. But an empty command only extends a term that the
restored coordinators have begun themselves. So those refusals follow a commit too (`MetadataRollbackTest.isolatedLeaderGivesNoFinalRefusalDuringARollback`).

**Tests.** `UncommittedStateTest`, `TopicCommandsTest.uncommittedDeletionCausesNoRefusalOfAKafkaRequest` and `uncommittedDeletionCausesNoRefusalOfACommand`.

# A job could read a topic that a removed stage's fill still wrote

A model tester found it in the code. In the simulation, the submission was accepted while the removal was deferred.

**Cause.** `ChainedJobs.requireReadable` looked only at the writer's new definition.

**Fix.** It also looks at the stages that run until the switch.

**Test.** `PendingRowsTest.topicOfARemovedStageHasNoReaderUntilItsFillEnds`.

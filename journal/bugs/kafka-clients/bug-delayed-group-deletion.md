# A delayed `DeleteGroups` erased later commits

**Found by** a model tester, from reading. It was reproduced only in the simulation.

**Cause.** The [check for delayed requests](bug-request-delayed-past-its-repetition.md) covered topic deletions and commits, and missed this request.

**Fix.** It passes the same check. **Test.** `KafkaEndpointFaultTest.groupDeletionThatArrivesAfterItsRepetitionKeepsLaterCommits`.

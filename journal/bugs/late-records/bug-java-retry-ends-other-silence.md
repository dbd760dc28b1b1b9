# java-retry-ends-other-silence: a retry from one silent node ended the hold for another

**Found by** a model tester. Two of six log hosts lost power. A retry from the first ended the hold at 48 s, and a record for the second arrived at 53 s. 0.6.0 has it too.

**Cause.** A retry counted for all silent nodes, on the assumption that a waiting producer uses no other node. Java does.

**Fix.** It counts for another node only if that has led no partition of the topic. See [the decision](../../decisions/java-timeout-checks.md).

**Tests.** `RandomSilencesTest.noRecordOfASporadicJavaProducerIsLate`.

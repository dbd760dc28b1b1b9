# reboot-ends-java-hold-early: a reboot ended the hold for a waiting Java producer

**Found by** a model tester. A log host hung, and was power-cycled at 12 s. The hold ended at 58 s, and a record arrived at 66 s. The fix of [S1](bug-S1-restart-of-all-hosts.md) had introduced it.

**Cause.** The wait for a restart of all hosts also ended the silence of one host, whatever its peers had observed.

**Fix.** That wait ends no silence while the evidence awaits a known Java producer. A roster now keeps its producers while it expects the successor of a closed one. See [the decision](../../decisions/java-timeout-checks.md).

**Tests.** `ProducerFailoverTest.rebootEndsNoWaitOfAKnownJavaProducer` and `RandomSilencesTest.noRecordOfASporadicJavaProducerIsLate`.

# java-timeout-noticed-late: a sporadic Java producer retried after the hold

**Found by** a model tester. After a log host's power loss the hold ended at 38 s, and a record from 2 s arrived at 55 s. 0.6.0 has it too.

**Cause.** The log assumed that a request times out on schedule. The client checks that only when its poll returns, up to one timeout later.

**Fix.** The producer has left with its first batch after the timeout, or after a second timeout. See [the decision](../../decisions/java-timeout-checks.md).

**Tests.** `ProducerFailoverTest.javaProducerNoticesItsTimeoutAtItsNextBatchOrAfterASecondTimeout` and `RandomSilencesTest.noRecordOfASporadicJavaProducerIsLate`. Five older tests of `ProducerFailoverTest` expected the end for a producer that had stopped sending. It now keeps sending in four, and has been idle for a minute in one.

# sticky-java-stall: a Java producer with few partitions stalled results for 63 to 69 s

**Found by** a model tester, as the cost of the fix of [G11](bug-G11-G12-timestamps-end-hold.md).

**Cause.** A producer that the silent node blocks first reaches a live one with its retry, after 30 s. That arrival began another request timeout, unless the producer then wrote to all moved partitions.

**Fix.** The log [recognizes the retry](../../decisions/evidence-by-node.md#a-blocked-java-producer), and ends the wait 45 s after the failure. 0.6.0 took 33 to 39 s, but trusted the timestamp.

**Tests.** `ProducerFailoverTest.stickyJavaProducerIsAwaitedWithinThePromisedCatchUp`, `onlyARetryOfAnActiveProducerShortensItsWait`, and `RandomSilencesTest`.

# refused-consumer-stall: a consumer at the connection limit stalled every job

**Found by** a model tester, after the fix of G13. Idle connections filled one log node, and a consumer kept reconnecting. The watermark stood still for all 60 s of the run; in 0.6.0 the lag stayed below 0.7 s.

**Cause.** The node closed the connection before its first request, so it could not tell a consumer from a producer, and held every topic that the client may write.

**Fix.** A connection beyond the limit stays until its first produce or fetch request, and only the former holds. Of over 256 such connections the oldest is closed, with a hold, since its kind is unknown.
So results still wait while undecided connections keep accumulating beyond 4,352. Closing an established connection instead was rejected: a flood would then disturb working clients.

**Tests.** `RefusalHoldsTest.consumerAtTheConnectionLimitHoldsNothing`, `oldestExcessConnectionIsClosedWithAHold` and `excessConnectionProducesOnceAnotherHasClosed`. Its refused producers now send a batch.

# refused-consumer-stall: a consumer at the connection limit stalls every job (open)

**Found by** a model tester, after the fix of G13. Idle connections filled one log node, and a consumer kept reconnecting. The watermark stood still for all 60 s of the run; in 0.6.0 the lag stayed below 0.7 s.

**Cause.** The node closes the connection before its first request, so it cannot tell a consumer from a producer, and holds every topic that the client may write. Status blames retries of refused batches.

**Why the fix of G13 stays.** Without it, a refused producer's records are late and the first rows are wrong. This costs time only, at most about 77 s of lag.

**Not tried yet.** Evicting an idle connection instead, or reading the first requests from a small reserve of connections.

**Test.** `RefusalHoldsTest.consumerAtTheConnectionLimitHoldsNothing` is an expected failure.

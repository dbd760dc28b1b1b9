# A silent Kafka leader made imported records late

**Found by** a model tester: after one broker was paused, 6,026 records of a default librdkafka producer were late, and 427 of 784 windows were wrong.

**Cause.** An import waited 12 s after any fault. librdkafka resends to the new leader only after its request timeout of 60 s.

**Fix.** When a partition's leader epoch changes, the import connects to the former leader. If that neither closes nor refuses the connection within 2 s, progress waits 75 s from the fault's start, as for a silent log node.
The tester's script then had no late record of 28,331.

**Rejected.** The long wait after every slow or failed probe. A killed follower also fails a probe, and its results are due within 60 s.

**Not covered.** The wait is not stored. See [import-restart](bug-import-restart.md).

**Tests.** `BrokerSilenceTest` and `RetryHoldsTest.waitsForTheRequestTimeoutOfASilentLeadersProducers`.

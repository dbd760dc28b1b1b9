# F70: a producer that first used a dead host after the hold had late records

**Found** in simulation (K5), and shown by a model tester: a sticky Java producer moved to the dead host after 88 s, and 50 records were late.

**Cause.** A producer whose requests all succeed keeps its metadata for 5 minutes. Nothing told it that another partition's leader had changed.

**Fix.** From 2 to 70 s into a silence, once every shard has a leader, each node refuses one request on each producer's connection with `NOT_LEADER_OR_FOLLOWER`. The client refreshes its metadata and retries.
The refusal falls within the silence's hold. A topic with only steady producers gets none, since they use every leader at once.

Only idempotent producers are refused. Another may not retry, or may reorder its records. Closing connections was rejected: some Java producers then retry only the silent node.

The period first ended at 40 s, which missed a producer that resumed later in the hold.

**Cost.** One retry for each such connection.

**Not covered.** A producer that sends nothing in that period, one that is not idempotent and first uses the host later, and one that bootstraps from it: see [the classes of late records](../../decisions/late-record-classes.md).

**Test.** `FaultEventsTest.silenceRequestsOneMetadataRefreshFromEachIdempotentProducer`.

**Open as K5 and F70.** `KnownLateRecordsTest.recordOfAClientThatFirstUsesASilentHostAfterTheHoldIsReportedAsLate` is the expected failure, and `tools/fault-matrix/run` measures it with real clients.

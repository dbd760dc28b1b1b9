# G11, G12: a record timestamp or one node's clock ended a hold

**Found by** model testers: `hosts/record-timestamps-end-hold` had 3,200 late records of 13,400, and `hosts/fast-clock-ends-hold` 3,700 of 12,700.

**Cause.** `FailoverMonitor` counted a Java producer's request timeout from a batch's creation, as the node's wall clock minus the batch's timestamp. The application sets the one, and one host the other.

**The same mistake elsewhere.** Each has a test that failed before its fix.

| where | effect | test |
|---|---|---|
| `NodeServices.reportRefusal` | a slow node or a future timestamp started the hold at the last refusal. An old one inherited earlier starts without a bound | `RefusalHoldsTest` |
| `ClientQueue` | a backward step of the leader's clock, or timestamps that outrun it, hid a saturated client's queue | `ReadClockTest` |
| `NetworkUptime` | a forward step between two processes hid a recreated container | `FaultEventsTest.clockStepBetweenTwoProcessesDoesNotHideANewNetworkNamespace` |
| `FailoverMonitor` | a batch for a shard that the silent node had led long before counted as a refresh of the metadata | `ProducerFailoverTest.batchForAShardThatMovedEarlierShowsNoRefresh`, which was written after its fix |

**Fix.** [Monotonic holds](../../decisions/monotonic-holds.md). Both reproductions exit with 0.

**Cost, since reduced as [sticky-java-stall](bug-sticky-java-stall.md).** A model tester measured 63 s instead of 33 for a default Java producer that writes to one of the silent node's two partitions, with no late record. The changed test below had covered that producer.

**Test.** `ProducerFailoverTest.javaProducerIsAwaitedUntilItsRequestTimesOutWhateverTheClocksShow`; 4 of its 12 seeds failed.
`javaProducerHasLeftWithItsRetryAfterTheTimeout` asserted that a timestamp ends the hold. It now requires a batch in each moved partition, and that one alone does not end it.

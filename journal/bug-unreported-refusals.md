# Two kinds of refusal held no watermark

**Found by** reading the code.

**Cause.** `InputWriter` refuses a batch retriably after a sequence gap, and when the shard's table of producers is full. Only the refusals before it were reported as faults, so the retries could be late.

**Fix.** Both are reported as a `refusal`, which holds at the batch's creation time. A producer that a full table refuses also counts as irregular, since no reader knows it.
`no_space` was rejected for that table: it names the disks, and suspends every other wait.

**What failed.** A model tester found that aiokafka continues behind a gap that is final. Each of its batches was reported, so all rows were 2.4 s late for as long as it ran. Those refusals are no longer reported.
With old timestamps, recurring refusals also passed one start on without end. Their reported age now stays below the maximum, so they delay results by about 35 s at most.

**Open.** A table can stay full for 10 minutes. Results then trail by up to those 35 s, and a batch that is refused for over 33 s is late. That is class 1. The first form of the fix held for it, and stopped results for as long as
any old batch was refused. `refusalByAFullProducerTableIsReported` has the expected failure.

**Tests.** `FaultEventsTest.refusalOfABatchAfterASequenceGapIsReported`, `refusalOfABatchAfterAFinalSequenceGapIsNoFault` and `refusalByAFullProducerTableIsReported`.

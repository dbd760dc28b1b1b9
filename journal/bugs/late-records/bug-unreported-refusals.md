# Two kinds of refusal held no watermark

**Found by** reading the code.

**Cause.** `InputWriter` refuses a batch retriably after a sequence gap, and when the shard's table of producers is full. Only the refusals before it were reported as faults, so the retries could be late.

**Fix.** Both are reported as a `refusal`, which holds at the batch's creation time. A producer that a full table refuses also counts as irregular, since no reader knows it.
`no_space` was rejected for that table: it names the disks, and suspends every other wait.

**What failed.** A model tester found that aiokafka continues behind a gap that is final. Each of its batches was reported, so all rows were 2.4 s late for as long as it ran. Those refusals are no longer reported.
With old timestamps, recurring refusals also passed one start on without end. Their reported age now stays below the maximum, so they delay results by about 35 s at most.

**Long refusals (full-producer-table).** A table can stay full for 10 minutes, and a batch that was refused for over 33 s was late, since a report had no room for a greater age. A spare bit now selects units of 10 ms,
so a full table reports ages of up to 327 s. That exceeds the default delivery timeouts. Each hold still has its own start, so results trail by that much at most, and never stop. This ran only in simulation.
`FaultHoldTest.holdsAtTheCreationOfABatchThatIsRefusedForMinutes` covers the reader.
any old batch was refused. `refusalByAFullProducerTableIsReported` has the expected failure.

**Tests.** `FaultEventsTest.refusalOfABatchAfterASequenceGapIsReported`, `refusalOfABatchAfterAFinalSequenceGapIsNoFault` and `refusalByAFullProducerTableIsReported`.

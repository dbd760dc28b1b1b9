# A log node that lost large packets stalled its successors' elections

**Found by** a model tester: with an MTU black hole between log nodes, results stopped for 40 s.

**Cause**, as reproduced in the simulation. The former leader has the most complete log, because its last entries reached nobody. Its promise is small, and passes. Whenever that promise came first, the successor
tried to copy those entries, timed out after 1.5 s, and began the same election again. Only winning the race ended that.

**Fix.** After a failed copy, the next election asks that replica 500 ms after the others. It is as safe as a slow promise.

**Cost.** 500 ms more for each failed copy from a replica that the quorum needs.

**Test.** `LogLinkFaultTest.successorTriesOnlyOnceToCopyFromALeaderThatLosesLargePackets`.

# A restarted log node with a wrong clock stamped append times 72 ms ahead

Seed 1007279 failed in a run of random seeds: an append time followed its acknowledgement. A node had restarted with its clock 1 h ahead,
while one peer was paused and the other down.

**Cause.** `LogClock` aligned the steady clock once, to the first report plus half of its round trip. The pause had made that 158 ms, nearly all of it before
the peer read its clock. With one peer silent, the node and its previous median outvoted the correct peer.

**Fix.** The node aligns to the report's lower bound, as `MedianClock` does. Each later report with a shorter round trip may advance it.

**Rejected.** The lower bound alone passes the seed, but a delayed response would leave the clock behind by the whole round trip. That now lasts until the next prompt report.

**Test.** `ClockStepTest.delayedFirstReportLeavesNoErrorInTheClockOfARestartedNode`.

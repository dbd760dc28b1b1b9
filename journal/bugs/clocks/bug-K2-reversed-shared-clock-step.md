# K2: a forward clock step that everyone shares, and that is then reversed (a documented limit)

**Found by** reasoning. After the reversal, append times stand still until the clocks have caught up, and new records are `late` or `expired`.

**It stays open, with this proof.** Take two runs. In the first, most log nodes and all producers step their clocks forward by two days. In the second, all their machines are suspended for two days.
Every clock and every message is the same in both, for as long as the step lasts. In the second the results must catch up, so the watermark passes the new time, and the windows before it are emitted. The same then happens in the first.
After the reversal, new events belong to those windows. A committed row never changes, and no window is emitted twice, so they cannot be counted there.

Waiting longer before an adoption only moves the threshold, now 10 s, and delays every real suspension by as much. Refusing producers after the reversal would turn reported records into failed sends, and count none.

No record is deleted, because retention does not count an adopted step. `ClockStepTest.sharedStepThatIsReversedLeavesAppendTimesInTheFuture` is the test. `wrongClockOfAStartWithHalfOfTheNodesLeavesAppendTimesInTheFuture` is that of a start in which
every running log node shares a wrong clock with the coordinator or a producer.

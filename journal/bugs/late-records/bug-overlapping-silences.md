# Overlapping silences prolonged the wait for reconnections twice

**Found by** a tester who read the code. A unit test confirmed it; it was not run on real processes.

**Cause.** `reconnect_timeout` does not elapse during a silence, so each silence added its duration at its end. Two that overlapped for 8 s stalled results 8 s longer than needed.

**Fix.** A silence adds nothing while an earlier one still suspends the wait.

**Test.** `FaultHoldTest.overlappingSilencesSuspendTheWaitForReconnectionsOnce`.

# G33: the restart of one worker halts the log nodes

**Status.** Fixed.

**Found by** a model tester, with `findings/storage/restore-halts-log-nodes`. A restore of 15 stages and 128 key groups requested 1,920 MiB at once, and two or three log nodes halted with `OutOfDirectMemoryError`.

**Cause.** The only guard counted one connection's unsent bytes when a request arrived, which was before any of the reads had completed.

**Fix.** A changelog read waits for a reservation (`WorkerReads`), which lasts until the socket has accepted the response. The guard is deleted. See [the decision](../../decisions/log-read-budgets.md).

**Tests.** `ReadBudgetTest.simultaneousChangelogReadsStayWithinTheBudgetAndAllComplete`, and the two tests of paused workers.

**Rejected.** A limit in the worker: nothing sums the workers, and those of 0.6.0 lack it. A `RETRY` instead of a wait: the worker repeats all refused requests every 2 ms.

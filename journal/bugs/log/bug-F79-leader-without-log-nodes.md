# F79: an active coordinator that could not reach the log nodes kept leading

**Found by** a model tester. For the 77 s of the cut no offset commit succeeded, and a job update stopped results for 68 s.

**Cause.** The first fix counted only unreachable workers. With as many workers as log nodes, the loss of all log nodes was no minority either.

**Fix.** `IsolationDetector` applies the same rule to log nodes.

**Cost.** If no coordinator reaches both most workers and most log nodes, each hands over once a minute until a link returns.

**Test.** `CoordinatorFailoverTest.leaderIsReplacedIfMostLogNodesCannotReachIt`.

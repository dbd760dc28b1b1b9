# G39: producers that close together stop a job

**Status.** Fixed.

**Found by** a model tester, with `findings/storage/close-events-exceed-frame`. After 2,600 closes in one entry, each response for 4,096 partitions had 86 MB, and the worker retried without end.

**Cause.** A clock cannot lie between the events of one time, and each partition of a response has its own copy of them.

**Fix.** Events count in the response's cap, so the partitions pass such a time in turns. The partitions of a response share one read of the events. Stored logs become readable. See [the decision](../../decisions/log-read-budgets.md).

**Tests.** `ReadBudgetTest.closesOfOneTimeReachEveryPartitionInBoundedResponses`.

**Rejected.** Spreading the closes over several times repairs no stored log. One list of events for a whole response needs a new message, which a worker of 0.6.0 cannot read.

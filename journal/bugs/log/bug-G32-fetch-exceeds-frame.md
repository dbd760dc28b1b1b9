# G32: default-sized batches in many partitions stop a job and halt log nodes

**Status.** Fixed.

**Found by** a model tester, with `findings/storage/fetch-exceeds-frame`. With one batch of 1 MB in each of 256 partitions, each response had 85 MB. The worker closed the connection and retried, and the abandoned reads halted two log nodes.

**Cause.** Each partition returned its first batch whatever its size, and nothing limited the sum. Running reads were not counted.

**Fix.** `InputRead` looks the batches up first, includes partitions by lowest clock until the reservation is used, and only then reads. The others keep their requested clocks. No message changes, so a worker of 0.6.0 reads such responses. See [the decision](../../decisions/log-read-budgets.md).

**Tests.** `ReadBudgetTest.cappedResponsesReturnEveryBatchAndEventBeforeTheClockPassesIt`, and `cappedResponsesReturnEveryRowOfAnOutputTopic` for a job that reads another's output, which had the same bug.

**Rejected.** Returning no batch for a partition through the former code: that meant that the partition was fully read, and advanced its clock.

# full-table-clock-step: a full producer table evicted a retrying producer after a clock step

**Found by** a model, while it fixed [restart-after-clock-step-deletes-records](bug-restart-after-clock-step-deletes-records.md).

**How it shows.** A shard's producer table is at its capacity, and the log restarts with a clock that is over 10 minutes ahead. A new producer evicts the oldest one, whose retry is then appended a second time.

**Cause.** At its capacity, `ProducerTable` compared append times, in which a step or a downtime counts as idle time.

**Fix.** The entries cannot show a step, so applying them evicts nothing for the capacity. Each replica does that by its node's elapsed time, as it already did when memory was scarce: the leader before an append, and every replica with its retention pass.
Replicas may then differ, but only in producers that cannot retry. Evicting one producer for each new window would have kept them equal; but one entry can add many windows, and only the oldest producer was checked.

**Cost.** After a restart, a full table refuses new producers until the log has run for the rest of the 10 minutes.

**Test.** `ProducerTest.retryInAFullTableAfterAStepOfTheClocksIsADuplicate`.

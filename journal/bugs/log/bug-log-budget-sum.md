# log-budget-sum: the budgets of a log node added up to more than its direct memory

**Found by** the author of the [read budgets](../../decisions/log-read-budgets.md), by adding their limits. It was not shown on real processes.

**Cause.** Each kind of work had its own limit, and nothing summed them. With 512 MiB they added up to about twice the direct memory. A halt needed most of them full at once, such as a slow disk under
heavy writes together with a restore and many paused consumers.

**Fix.** `SharedBudget` has what remains of the direct memory beside the cache, the background reads, the index buffers and the Kafka clients' incomplete frames and waiting requests: 176 MiB of 512, and 1,376 of 2,048.
Each budget is guaranteed a 16th of its limit, so no kind of work waits for another without end, and takes the rest from there.
`ResponseBudget` now refreshes its counts every 100 ms while they exceed that 16th, since outdated ones would take the other budgets' bytes.

| option | why not |
|---|---|
| smaller limits that add up | each would be a fifth of today's, also when the others are idle |
| admit work by the allocator's used bytes | it does not know reservations, and frees only whole chunks |
| let incomplete frames share too | they are counted on the I/O threads, where a budget can only close connections |

**Wrong guess.** That a third of any heap would do as the least total. The guaranteed part of the Kafka responses, whose limit is fixed, then took all of it in the tests with tiny heaps.

**Cost.** With 512 MiB, leaders refuse appends at about 130 MiB of unsynced entries instead of 192. While a hung disk takes the shared bytes, the workers' reads have 4 MiB.

**Limit.** The last reservation of each budget may exceed it by one item, and the allocator's fragmentation is not counted. Entries that are both cached and unsynced count twice, which leaves some room for that.

**Tests.** `NodeBudgetsTest`.

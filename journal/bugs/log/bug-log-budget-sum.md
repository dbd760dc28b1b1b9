# The budgets of a log node add up to more than its direct memory

**Status.** Open, as `log-budget-sum`. It was not shown on real processes.

**Found by** the author of the [read budgets](../../decisions/log-read-budgets.md), by adding their limits.

**Cause.** Each kind of work has its own limit, and nothing sums them. With 512 MiB they add up to about twice the direct memory. A halt needs most of them full at once, such as a slow disk under
heavy writes together with a restore and many paused consumers.

**Not built.** A total above all budgets, with a small guaranteed part for each. The Kafka endpoint, the cache and the loads of replicas would have to join it.
`ResponseBudget` also polls its connections only while its own reads wait, so its outdated counts would stall the other budgets.

**Test.** `NodeBudgetsTest`, an expected failure.

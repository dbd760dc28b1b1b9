# The restart counter fell when a copy was removed

**Found by** a model tester: `restart_count` fell from 19 to 12 when `replicas` went from 2 to 1. `job_restarts_total` has the same value, and Prometheus takes a decrease for a reset.

**Cause.** It was the sum over the existing copies.

**Fix.** The first copy takes over the count of a deleted one, so its own counter rises by as much.

**Test.** `CopySchedulingTest.restartCountIncludesARemovedCopy`. Its first version missed that the update is a restart too.

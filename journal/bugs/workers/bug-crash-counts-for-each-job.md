# One crash of a worker counted once for each of its jobs

**Found by** a model tester. With nine jobs, a worker's first crash excluded it for 120 s. A job whose state needed that worker had no row for over 65 s, and with all workers excluded, `job submit` found 0 slots.

**Cause.** Each job's `Execution` and `StallDetector` added its own points in `Exclusions`. The tests had one job.

**Fix.** A report says since when its reporter has watched the node. If that is before the node's last counted fault, both may describe the same fault, and only the more severe counts.
An attempt that starts after a fault, and fails again, still adds its points. A fixed interval in which reports merge was rejected: retries can follow each other within milliseconds, and detections can be seconds apart.

**Test.** `WorkerFailureTest.crashCountsOnceHoweverManyJobsItEnds`.

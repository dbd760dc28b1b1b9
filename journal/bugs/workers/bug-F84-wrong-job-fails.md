# F84: a job failed for another job's growth

**Found by** a model tester: a job with 40 MiB of constant state failed when its neighbor grew.

**Cause.** A full loop failed its largest job.

**Fix.** It fails the job that has grown most since a job arrived or left, or since a quarter of the memory was free. The reason says that the memory is shared,
and how much the job has. A fill still stops first: it loses nothing, and no results wait for it.

**Rejected.** Letting the largest job wait and retry: two jobs that each need over half would evict each other without end.

**Test.** `MemoryGrowthTest`.

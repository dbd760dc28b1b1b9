# K24: a copy stayed shrunk when the jobs needed all slots

The simulation found it. After a worker's return, one copy of a job with `replicas: 2` never regained its parallelism.

**Cause.** Another job kept its tasks on that copy's workers. The free slots were on the other copy's, and copies share no worker.

**Fix.** If a planned move leaves a copy below its allocation, `MovePlanner` plans again, and places copies before the jobs with one copy. It takes that
plan only if every group in it gets its allocation, so moves cannot repeat.

**Cost.** Other jobs may restart once.

**Test.** `CopySchedulingTest.copiesGrowBackIfTheJobsNeedAllSlots`.

# After a restart of all workers, small jobs shared the first one and stayed `FAILED`

**Found by** a model tester who attacked the fix of F83, with several jobs of parallelism 1.

**Cause.** That fix compared the number of each job's own workers before and after a failure. For these jobs it was one both times.

**Fix.** `LostWorkers` compares the cluster's usable workers instead: the fewest since the placement, and the most since the job needs slots. The retry keeps no task in its place,
since an even placement of each job by itself left them all where they were.

**Failed first.** The number at the placement alone: the job that had never moved was `FAILED` when the others crowded its worker.

**Cost.** A job that outgrows its memory after workers were lost or added is tried once more before it is `FAILED`.

**Test.** `LostWorkersTest.jobsThatDoNotFitTogetherOnTheSurvivorAreSeparatedWhenWorkersReturn`.

# full-disk-backlog: a full disk keeps a job waiting (open)

**Found by** a model, while it fixed [G40](../job-updates/bug-G40-added-stage-fills-disk.md) and [G41](bug-G41-full-disk-state-never-shrinks.md).

**How it shows.** After the documented remedy for a full disk, a job still waits while a producer offers a backlog that exceeds the free space. An added stage that fills the disk also stops the rows of the job's other stages until it is removed.

**Cause.** A refusal holds the watermark, so the accepted input stays unprocessed and keeps its space. `RetryAllowance` admits only a 16th of the free space. An added stage's changelog counts towards the same input topic as the other stages. [Remedies](../../decisions/remedies.md) has the rejected options.

**Test.** Expected failures in `StateDiskSpaceTest.shorterRetentionFreesTheDiskWhileAProducerSendsItsBacklog` and `existingStageContinuesWhileAnAddedStageLacksSpace`. They pass with a small backlog, and without the added stages.

**Open as full-disk-backlog.** A producer's backlog that exceeds the free disk space keeps its job waiting until it is dropped or the producer stops. An added stage that fills the disk stops the other stages until it is removed.

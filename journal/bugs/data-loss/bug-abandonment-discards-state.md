# An abandonment that lost nothing discarded a job's state

**Found by** a simulation seed with an input retention of 2 s: three ids were emitted twice.

**Cause.** Shard positions were recorded twice a second, so a commit could need changelog entries beyond the record. Every `possibly the last second` of a changelog therefore made the job compute its state again.
Retention had deleted that input. With the usual retention the rows stay right, but the main job reads back 13 minutes.

**Fix.** Each answer to an epoch has the member's changelog positions, and the commit records them in the same command. If a remaining replica has reached the record, the job only restarts from its commit.
A commit of an earlier release has no such record, so its job still computes its state again.

**What stays.** State that is really lost, and whose input is deleted, cannot be computed. The `Coverage` line now says that ids may repeat.

**Rejected.** Pinning the read-back in the input: a topic could then keep no less than 13 minutes.

**Test.** `ShardLossTest.abandonmentDiscardsStateOnlyIfTheLastCommitNeedsALostEntry`. In its case with a loss, the workers' progress reports show that loss too.

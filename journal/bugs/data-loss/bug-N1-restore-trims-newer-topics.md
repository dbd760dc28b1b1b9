# N1: a metadata restore trimmed newer topics

**Found by** a model tester. The only coordinator and one log node lost their disks. After the documented restore, 36 of 90 rows of a newer stage and 133 of 400 records of a topic with a raised retention were gone, with no report.

**Cause.** The empty node registered first and was appointed. Its running peers accepted the fence, and it trimmed by the backup's topics and retentions.

**Fix.** [A shard's quorum confirms the metadata first](../../decisions/confirmed-metadata.md). The same rule stops two empty nodes among five from confirming it for jobs.

**Test.** `RandomRestoreTest`, whose six seeds all failed before.

**What failed.** The test at first expected a plain approval after two old directories among five. They are a majority of a shard, like those of a cold copy, so the operator must name the history.
A further gate for an attempt that the backup has recorded but not started was removed, since its test passed without it: a worker that knows a newer commit refuses the attempt, and a restarted one is no member of it.

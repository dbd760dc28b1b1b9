# K29: one key group takes at most 32 MiB of state in one step (fixed in 0.6.0)

[Large steps](../../decisions/large-steps.md) has the fix. The rest of this page describes 0.5.0.

A review found it. The changelog entries of one step share a batch, which must fit into half a frame. The job fails with the cause, and no row is wrong.

**Attempt.** `ChangelogWriter` split a step into several batches, with a limit of 40 bytes for the trial. Both seeds of `LargeEpochTest` then differed from the recount.
A batch is identified only by its timestamp: in a partition's position, in `FetchChangelog` and in a replica's version. So a second batch of the same time is
skipped as known.

A position within a step does not suffice either. Attempts order and sum a step's entries differently, so none could continue a step that another has written in part.
A fix needs a canonical form of a step's entries and such positions, or an atomic append of several frames. Both change the stored format.

`BatchLimitTest.changelogEntriesOfOneTimeMayExceedOneBatch` is an expected failure.

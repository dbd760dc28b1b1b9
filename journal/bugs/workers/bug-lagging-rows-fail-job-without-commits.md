# A coordinator's pause failed a job whose rows were catching up

**Found by** a model tester, in 3 of 6 runs of [another reproduction](bug-rescale-during-catch-up-crashes-worker.md). The job exceeded the memory limit during a pause of 3 s, and a resume with the same memory succeeded.

**Cause.** The source's lead bounds only uncommitted input. A lagging key group reads a changelog that is already committed, and freed its entries only behind the committed position of its rows.
So without commits it kept all that it read. This was established in the simulation; no heap dump of the real failure was taken.

**Fix.** While the loop's memory is exhausted, a window key group releases its undo history up to the rows that it has written (`VersionedKeyGroup.findReleasePosition`).
A restart before the next commit then restores it from the log instead of undoing it. That cost was not timed.

| other option | verdict |
|---|---|
| stop reading until a commit | not built: a member may miss a commit, and an idle job has no further one |
| evict the on-time entries up to the committed watermark | built and replaced: it passed the first test, but frees neither late entries nor included fields |

**Test.** `LaggingRowsMemoryTest`. It compares the rows with a recount, also after a restart that finds the history released.

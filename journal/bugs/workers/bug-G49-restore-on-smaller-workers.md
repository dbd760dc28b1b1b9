# G49: unspilled ids could not be restored on smaller workers

**Found by** a model tester. 6M ids failed a limit of 134 MiB at each resume.

**Cause.** That of [G48](bug-G48-restore-on-fewer-workers.md). Also, restored ids were indexed without regard to memory: 16 bytes each, which is three times an integer id.

**Fix.** That of G48. The budget counts the index before it exists, and indexing waits for the runs.

**Test.** `DeduplicationMemoryLimitTest.unspilledIdsAreRestoredOnASmallerWorker`, `RandomSpillTest`.

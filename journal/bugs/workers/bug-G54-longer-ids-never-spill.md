# G54: ids stopped spilling when they became longer

**Found by** a model tester. After 3.5M integer ids, 650,000 ids of 96 characters failed the job.

**Cause.** The hot set's size was its id count times the bytes per id of the previous run.

**Fix.** It is the encoded size of the ids in memory.

**Test.** `DeduplicationMemoryLimitTest.idsSpillAfterTheyHaveBecomeLonger`, `RandomSpillTest`.

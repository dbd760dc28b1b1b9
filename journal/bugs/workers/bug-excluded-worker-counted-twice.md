# A coordinator halted when it counted an excluded worker twice

Simulation seed 700420 found it, as "Duplicate key worker-1".

**Cause.** A recent fix made an excluded worker usable while a job needs its memory. It also remained a reserve for jobs without slots, so with both conditions it was in the pool twice.

**Fix.** One predicate in `WorkerPool` divides the active workers into usable ones and reserves.

**Test.** `LostWorkersTest.excludedWorkerWhoseMemoryIsNeededCountsOnceWhenSlotsAreShort`.

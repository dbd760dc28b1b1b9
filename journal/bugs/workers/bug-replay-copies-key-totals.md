# replay-copies-key-totals: a late event of a key with a third of the memory limit fails its job

**Found by** the model that fixed [the replay's entries](bug-late-event-fails-spilled-job.md), in the simulation. One key had 1.6 MB of distinct values at a limit of 4 MiB, and one late event made the job `FAILED`.

**Cause.** Each of the two windows of a `KeyReplay` has the key's own totals again: its distinct values, its queue of a `min` or `max`, its late events and its entries of one slide.
So a correction needs up to twice that key's part of the least memory.

**Fix.** None: the bug is open. Distinct values outside the edges could be counted in several passes, by hash, and a queue needs only its elements at the edges. Neither was built.

**Test.** `WindowMemoryLimitTest.lateEventOfAKeyWithMostOfTheTotalsIsCorrected`, an expected failure.

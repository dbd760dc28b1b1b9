# One late event of a busy key fails a job whose window has spilled

**Found by** a model tester. A 1-day stage with `max` had 1.5M events of one key, in 1.5 MB of a 48 MiB limit. One late event made the job `FAILED` for memory, also at each resume.

**Cause.** For `min`, `max`, `count_distinct`, `previous` and former stages, `KeyReplay` feeds the key's whole window into two window states without a cold tier. `job validate` does not count them.

**Fix.** None: the bug is open.

**Test.** `WindowMemoryLimitTest.lateEventOfABusyKeyIsCorrected`, an expected failure. It has one event per slide, since an import combines those of one slide into one entry.

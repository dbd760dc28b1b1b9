# `verify` reported a mismatch for records that expire as possible repeats

Simulation seeds 701201 and 701426 found it: "is late, but is reported as expired".

**Cause.** After an accepted loss of input, the job [expires records that may repeat lost ones](../bridges/bug-import-repeats-after-loss.md). The recount did not have that rule.

**Fix.** It accepts such a row for a late record if some input offset shows an accepted loss.

**Limit.** The recount does not know where the job's rows ended at the loss, only a bound: the append time of the first record after the gap. A model tester's review found that it lacked even that. It notices [only some](bug-verify-late-repeat.md) possible repeats that are reported as late.

**Before an offset shows the loss,** it still reported a mismatch: the resent records may all be in other shards. That is now `UNVERIFIABLE_LOSS`, and `INCONCLUSIVE`.
Later records in every partition do not disprove a loss, since a job that lags expires records that were appended before it.

**Tests.** `JobOptionsRecountTest.possibleRepeatMustBeLateAndPrecedeTheLoss` and `RecountTest.acceptsAPossibleRepeatOnlyAfterALoss`.

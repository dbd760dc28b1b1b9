# K13: lost output rows are not computed again, and their offsets are reused

**Found by** earlier recovery tests; it was a documented limit. It needs the loss of every synced copy, and then `--accept-data-loss`. **Partly fixed.**

**Cause.** The job continues from its commit, which lies after the lost rows. The shard continues at its remaining end, so a consumer that had read further skips new rows.

**Fix.** The command that accepts the loss moves each group's committed offsets back to the new end, in input and output shards. Consumers that keep running, or store their own offsets, must still be moved.

**What failed.** Rows are a function of the input, and each partition accepts them only at its position. So the attempt rebuilt the job's state from its submission on, with `StateRebuild`.
In a simulation, all replicas lost the last 8 of 11 s of rows. One seed for each case:

| case | result |
|---|---|
| same definition, all input retained | All 1,597 rows returned, but 17 offsets held another row than before |
| a window's size was updated in the lost period | 261 of 728 counts stayed missing, and 290 offsets held another row |
| retention had deleted part of the input | 496 rows stayed missing, and 93 rows were written that the job had never produced |

The last two cases could be detected and left out. The first remains: the set of rows is a function of the input, but their order within a pass is not. A consumer that read the lost rows then has no right position.
If it stays, it can skip some rows and repeat others. If it moves back, it gets all of them twice, and so does a chained job. That turns a reported loss into double counts, so the attempt was dropped.

**Not tried.** A canonical order of rows would let the same rows return at the same offsets, but costs a sort of every range, and does not cover stored rows. A jump in the offsets would protect running consumers, but needs gaps in a partition's offsets, which the log never has today.

**Tests.** `OutputLossTest.consumerGroupBeyondTheEndOfAPartitionIsMovedBack`, and `lostRowsAreComputedAgain` as an expected failure.

# K13: lost output rows are not computed again, and their offsets are reused

**Status: closed in 0.6.0.** A job now [ends at an accepted gap](../../decisions/successors.md), and its successor recounts the surviving input. The rest describes 0.5.0.

**Found by** earlier recovery tests; it was a documented limit. It needs the loss of every synced copy, and then `--accept-data-loss`.

**Cause.** The job continues from its commit, which lies after the lost rows. The shard continues at its remaining end, so a consumer that had read further skips new rows.

**Fix.** The consent stores an offset floor with the shard's recorded position, for input and output shards. A leader gives a batch the greater of the partition's end and the floor,
and a fetch between the two waits for that batch. The floor is a multiple of 10^11, and lies at least 10^11 above the remaining offsets, the former floor and the lost bytes.
It needs no log entry, so no crash can separate it from the election, and a second loss cannot take it. Replay and readers still refuse every other gap. The metadata's version is 5.

Two other designs were rejected. Kafka's leader epochs protect only clients that keep the epoch with their offset, and every stored batch has epoch -1. Empty batches that span the gap
could be lost again, and the import, lookups by time and `verify` expect a record before the end offset.

At first only the coordinators stored the floor. A tester restored an older backup after the consent, and a group skipped 100 of 300 new records. The log nodes' copy of the metadata now
has the floors, and a restore adopts them (`OutputLossTest.offsetFloorSurvivesTheRestoreOfAnOlderBackup`). That test first passed without the fix, because it wrote rows before the log nodes had their next assignment.

**Limits.** A job that reads across a gap reports only the records after it as its lag.

**What failed.** Rows are a function of the input, and each partition accepts them only at its position. So the attempt rebuilt the job's state from its submission on, with `StateRebuild`.
In a simulation, all replicas lost the last 8 of 11 s of rows. One seed for each case:

| case | result |
|---|---|
| same definition, all input retained | All 1,597 rows returned, but 17 offsets held another row than before |
| a window's size was updated in the lost period | 261 of 728 counts stayed missing, and 290 offsets held another row |
| retention had deleted part of the input | 496 rows stayed missing, and 93 rows were written that the job had never produced |

The last two cases could be detected and left out. The first remains: the set of rows is a function of the input, but their order within a pass is not. A consumer that read the lost rows then has no right position.
If it stays, it can skip some rows and repeat others. If it moves back, it gets all of them twice, and so does a chained job. That turns a reported loss into double counts, so the attempt was dropped.

**Not tried.** A canonical order of rows would let the same rows return at the same offsets, but costs a sort of every range, and does not cover stored rows.

**Tests.** `OutputLossTest.consumerThatKeepsItsOffsetReadsTheFirstNewRecordAfterEachLoss` fails without the floor. `AcceptedLossTest` has a running Java consumer on real processes.
`OutputLossTest.lostRowsAreComputedAgain` is the expected failure.

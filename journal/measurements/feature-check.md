# Updates, bridges and the registry in the simulation

## Problem

Updates of settings, continued backfills, chained jobs, registry framing and the bridge had only scripted tests, and `verify` could not check a job across an update.

## Two wrong answers

| fault | options | choice |
|---|---|---|
| A fill that exceeded the memory limit was abandoned, and its stage continued after a gap (seed 33788 at `687b39eb`). The simulation had excused gaps in most runs with little memory | Fail the job, which stops stages that are healthy; or let only the fill wait | The fill waits and pins its input, and the job is `DELAYED`. The excuse is removed |
| After a consent to lost input, new records were late only up to 1 s beyond the commit. Without coordinators, rows run further ahead, and the partitions refused the rows of the records in between. A continued backfill took new records for ones that it had read | A larger constant; or the end of the rows, which the fence already reports | The fence. A backfill ends before the lost offsets |

## The oracle

A second recount for updates would have repeated the verifier's rules for late copies. Instead `job status` has the former values and each stage's first row, and the verifier applies them. So
the simulation tests `verify --job-status` too. It trusts the engine for the time of a switch, but not for any row.

A resized stage had no exact first row: its history began at the commit before the update, while the former stage wrote on until the switch. It now begins at the switch.
A job that has failed switches at its commit, with each partition at its own position. The simulation then skips the rows in between, and `verify` may report them.

The features have their own random source, so a seed without any runs as before.

## Findings

| finding | outcome |
|---|---|
| An exception row was written twice. The coordinator's clock was two days behind, so a new `max_out_of_orderness` applied to batches that had been read, and changed which producers the replay took for a backlog. [updated-settings.md](../decisions/updated-settings.md) had called that harmless | the switch follows the log's clock; `UpdatedSettingsTest.outOfOrdernessSwitchesByTheClockOfTheLog` |
| A stage that was added to a failed job counted with the former `retention` for ever. Its fill copied the job before the fence had fixed the start of the new value | the fill waits for the fence; `UpdatedSettingsTest.stageThatIsAddedToAFailedJobUsesItsNewRetention` |
| While a job read an output topic, no consent to a loss in that shard and no `node abandon` ever returned, since only input shards reported their end offsets | fixed; `ChainedJobsTest.readerContinuesAfterAConsentToLostRows` |
| A group that was planned during a switch kept the stages of an update that a later one had replaced | it is planned again |
| During a switch, status gave the new `min_parallelism` for the former group | fixed |
| A backfill cannot continue after the coordinators have restarted from old metadata, because the log nodes' copy omits the end offsets of ended jobs | left: it is refused with that cause. Such seeds lose no metadata |
| An added stage reports no `missing_key` or `invalid_value` until its fill has caught up (by reading) | left, and documented |

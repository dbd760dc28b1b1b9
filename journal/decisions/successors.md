# A job never crosses an accepted gap

**Problem.** Up to release 0.5.0 a job continued after `--accept-data-loss`. Its rows then came from two logs: the one that it had read, and the one that survived. Five mechanisms tried to
join them: loss prefixes and former reader states in checkpoints, an expiry for possible repeats, a replay of the job's own unique rows, and allowances in the verifier. Seven known issues remained,
and each fix had produced the next. They share one cause: information that is lost cannot be inferred.

**Decision.** The consent ends the job, and one transaction submits a successor with new output topics (`Successors`). Each topic is a function of one log. A consumer that takes the old rows before
`overlap_from_ms` and then the new topic has the output of one job on the surviving input. The tests check exactly that (`SplicedTopics`), with the ordinary recount.

**Cost.** Consumers must move, and events that were lost from the input are no longer restored from unique rows. The repeats in the overlap are announced, and do not vanish.
The deletion removed about 1,000 lines of production code, and the new mechanism added slightly more, so the code did not shrink. The upgrade of old jobs uses the same mechanism.

## Where the successor starts

The start must precede every lost row, and the watermark of the surviving log's end. Otherwise a record after the gap could get an effective time below the start, and have no row in either topic.

| option | why not |
|---|---|
| the job's committed watermark | it follows the lost entries, so lost rows stay lost, and new records below it are dropped without a report |
| the job's own start | always right, but the main job would read 24 h of input before its next row. It remains for backfills and for a lost old segment of output |
| the smallest row position of the surviving output | a partition without rows has no position, and the exceptions topic usually has none |
| the last surviving append time minus the longest hold | a bridged job's watermark, a backlog and lagging rows have no such bound |
| commits written into the shards | exact, but it changes the log's format and adds entries to every shard |
| **samples of the watermark by the log's clock** | chosen. Lost entries have at least the clock of the last surviving one, so a sample from 1 s earlier depends on none of them |

Samples are thinned by age: a day of samples at 500 ms leaves fewer than 40. A stage that is added again lowers the earlier samples, since it writes rows below them.
An idle output shard has an old last entry, so its successor starts earlier than it must.

Two commands may accept two losses, the earlier one second. The first successor has then started too late, and is replaced again.

At first a successor corrected only its own rows, like a job with `start_from`. Once the recount checked corrections, two of four seeds of `RandomLossTest` lacked some: a record that was late after the start
belonged to an old row. It now inherits the start of its predecessor's corrections, and reads back `max_lateness` further, as a rebuild does.

A backfill's successor first had the consent as its time of submission. A continuation suspends the expiry only from that time on, so records between the inherited end offsets and the consent became `expired`
if the consent took longer than `retention`. The test had hidden that with a retention of 30 s. The successor now inherits the time with the offsets.

## What "lost nothing" means

If two of three nodes are abandoned and the third has reached the recorded position, up to 100 ms of entries may still be gone. Ending every job then would punish the common case.
Continuing is wrong if the job has read those entries.

Comparing the job's rows or commits with the surviving clock fails under a hold, and an idle job commits after its last clock entry anyway. So workers became witnesses: each response carries the shard's
committed position, and a member reports the positions that have stopped advancing (`SeenPositions`). The ordinary check of the election then finds the loss. A job ends exactly if some surviving node knows of a
lost entry. This also narrows [F11](../bugs/data-loss/bug-F11-unrecorded-tail-loss.md) while a job runs.

An input shard still gets an offset floor without a known loss, because a consumer may have read what no worker has. An output shard gets none: its writer sends the unconfirmed ranges again, unchanged.

## Names and permissions

A suffix on the old name would widen access: `consume:cards.*` does not cover `cards`, but would cover `cards.successor-1`. So a permission is matched against the name without the suffix, which also keeps
existing certificates working. Truncating a name of 249 characters would have had the same flaw, so the suffix does not count towards the limit.

## Open

- Leader epochs (KIP-320) could let running consumers detect F11. That was not tried.

# An epoch is a watermark

**Problem.** Deduplication holds each record for about 50 ms, until the watermark passes it. With the usual barrier snapshot those records
are state, so every record would be written to the changelog whole, and barriers would have to be aligned so that no record of epoch n+1
enters the state of epoch n.

These options were compared by reasoning and byte counts, not by building all three.

| option | changelog per event | alignment | undo |
|---|---|---|---|
| 1. Cut at source offsets; log held records | id (17 bytes) plus the record and its position (about 60) | per channel and relay | ids and held records |
| 2. Cut at a watermark; replay held records from the input | id only | none | truncate by time |
| 3. Option 2 without a commit: publish rows as soon as they are synced | id only | none | none |

**Choice: 2.** A record's effective time depends only on the input log. So "everything below watermark W, and nothing else" is a consistent cut that
needs no agreement beyond W itself. A restart reads each partition from a checkpoint before which all effective times are below W, and drops what is below W.

What followed from it:

- A record of a later epoch is simply not yet released, so the shuffle delivers every frame at once and no channel ever waits for a barrier.
- Any older checkpoint stays valid, so a commit record renews only an eighth of them.
- Exceptions need no offset bookkeeping. They take their partition's watermark as effective time and travel like records.

**Cost.** A record with a future event time keeps its partition's checkpoint back until the watermark reaches it, at most `max_clock_skew` (1 min).
A restart in that time replays that much of the partition.

**Why not 3.** It would save the commit round and the fence, but each output partition would need its own resume position, and consumers would see rows
of an epoch that the group has not finished. The contract says that they see committed rows only.

**Order of deployment and fence.** The first sketch kept a history of every attempt's final epoch, for shards that had missed several attempts. Letting an
attempt commit only after all its shards have fenced it makes the history one number.

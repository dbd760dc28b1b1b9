# Retention per topic in shared shards

## The problem

Release 0.2.0 deleted only leading segments, by the longest retention of a shard's topics, and trimmed shards to a share of the disk. Reproductions showed both
directions of error: 24,145 unread rows deleted with the disk 34% free; an exception row deleted by another topic's volume; raw authorizations still readable after
`topic alter --retention 2s`, and still on disk after `topic delete`.

## Options

None but the last was built, so the others have no measurements.

| option | why not |
|---|---|
| a shard per output topic | the main job would sync five shards per epoch and node instead of two. It also fixes neither stored shards nor a limit per partition, where one quiet partition keeps a whole shard |
| append the surviving batches again, and trim the front | to remove one hour of unique rows, it copies a day of counts, again and again. The index would need offsets out of order |
| zeros in place, with holes in the file | a power loss can tear the same entry on all replicas, and with it another topic's rows. Batches of different topics share 4 KiB blocks, so holes free little |
| compaction to new positions | replication, repair and the index all address entries by position |
| **exact start offsets, then a packed copy with zeros** | chosen |

The start offsets needed no new format: `TRIM` already had bounds per partition. An erased entry keeps its position, term, size and batch headers, so a replay builds the same index,
and replicas need not agree on what they have erased. LZ4 blocks of 8 KiB make the zeros take no space, behind the `Disk` interface, so that loading and repair are unchanged.
In `TopicRetentionTest`, 4 MB written behind one retained row leave under 400 KB on each disk, with a limit of 100 KB.

The price is a rewrite on the event loop, in chunks of 256 KiB, whenever the outputs of a job have different limits. With equal times, a busy segment expires whole during the erase delay
and is never rewritten. The effect of continuous rewriting on latency at full load has not been measured.

## What failed

The search for a time returned the first segment's base when nothing had expired. But a job's batch could be stored before the segment whose index lists it, so such batches counted as
expired. The cluster simulation found it, as a valid offset out of range.

## Space

Fixed shares per kind of shard let one topic's pinned input refuse all producers. The rule is now a dynamic threshold, as for shared switch buffers: a topic may claim eight times the
unclaimed space. The largest topic stops first, and every topic leaves some space for the next, with no list of priorities.

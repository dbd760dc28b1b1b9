# Schema changes and rules for values

**Partly superseded** by [deleting-legacy-rules](deleting-legacy-rules.md): the rules for keys of release 0.2.0 were deleted.

## Problem

Release 0.2.0 decoded every record with the job file's schema. A job with `merchant, card` on a topic with `card, merchant` counted merchants as cards. A
producer that appended an optional field made its records `malformed`, and `job update` refused the new schema. Some keys had two spellings, such as a
`uuid` in upper case. Every fix changes how a stored record is classified, and a replay must classify it as before.

## Which schema wrote a record

A raw datum does not say. The options were reasoned about, not measured.

| option | outcome |
|---|---|
| Try each known schema | rejected: two orders of the same longs both decode |
| Always take the topic's schema as the writer's | rejected: a topic takes its schema from its first job. A user who notices swapped keys and submits the corrected file would get the swapped keys again |
| Take it if a user declared it, and otherwise refuse | chosen |
| Ignore trailing bytes | rejected: the contract makes them `malformed`, and they reveal a registry prefix |
| Allow only optional fields at the end, which a datum may omit | chosen: the datum's length shows which fields it has |

The cost is that a value truncated exactly before an optional last field is valid.

## When an appended field applies

Replacing the schema at the update is wrong. A record with the field that already has its `malformed` row is replayed from the checkpoint, and would
be counted as well if its event time is after the committed watermark. The job therefore records each former schema with the watermark at which its
switch ended, and a record gets the schema of its partition's watermark. `SchemaChangeTest` kills a worker after the change, and requires one row for each record.

## Jobs of earlier releases

Their id sets contain upper-case UUIDs as distinct strings, in other key groups, and their count rows are in the partitions of those strings. Normalizing from some
watermark on would emit a copy that spans it twice, and move a key to another partition. So such a job keeps the earlier rules for life (`Decoding.legacyRules`).

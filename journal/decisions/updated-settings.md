# Updated settings, continued backfills and chained jobs

## Problem

`job update` refused a new `retention`, `max_out_of_orderness`, `sizes` or `mode`, and no job could read an output topic. A user had to
submit a new job with new topics. The difficulty is common to all of them: rows must stay a function of the stored input, because
replays, fills and a second copy compute them again. No option below was timed.

## Durations

Replacing the value at the switch is wrong. A checkpoint lies before the switch, so the replay would classify committed records by the new value.
The job therefore keeps its former values. `retention` and `max_out_of_orderness` turned out to be one function: a time minus a duration, which must
never decrease. After an increase it stands still, which for ids means that forgotten ones stay forgotten on every worker alike.

The first design switched `max_out_of_orderness` at the job's watermark. A partition's checkpoint can already be beyond it under the old value, so a
fill would have found other records late than its parent. The boundary is now also after the coordinator's clock. A wrong clock can affect only
that agreement of a fill, and no committed record.

## Window sizes

New sizes are a new stage that a fill computes, in the topic of the removed one. Converting the state in place would work only for smaller sizes.
Raw Avro is refused, since a consumer could not tell the old rows from the new.

## Backfill to live

Keeping the state of a finished backfill would not help: its last barrier has expired every id and window. The job starts again instead, as after a
loss of its changelogs. The last barrier had also moved each output position to infinity, so no row could follow. That range now ends after its last row.

A mode that reads history and goes on without closing its windows would have no late records at the boundary, even with `every_window`. It was not built.

## Chained jobs

Output shards have no clock, and an idle partition has no position. Empty ranges would give them one, at the cost of a write per partition and barrier in
every job. The reader uses the writer's visible watermark instead, which arrives with each epoch request. That costs latency only in chained jobs.
A deposed leader could report a partition's end too early, so each read confirms the leadership.

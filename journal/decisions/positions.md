# Positions instead of commits

## Problem

With 150 workers at 2M events/s, P99 was about 500 ms. A row waited for the slowest of 36 shards twice: through its epoch's commit, and through the limit of four
uncommitted epochs, which stopped the sources. [publish-before-commit.md](publish-before-commit.md) removed only the first wait, and so seemed not to pay.

Three wrong answers had the same root. A job could not tell what an output partition already held, so it could neither start from earlier input (`start_from`), nor
compute an added stage, nor continue a removed one.

## Decision

Rows are a function of the input. Each partition stores a position, and accepts a range only there. The coordinators commit behind the data path.

| question | options | choice |
|---|---|---|
| How does an idle partition advance? | An empty append at each barrier, or none. Empty appends cost 28 ranges for each member and barrier, and a sync on every shard, also without input | None. A range names the end of the writer's previous one, and the log accepts it if the position lies between that and its start. The commit comes from the members' reports |
| Do barriers have numbers? | Numbered barriers give all members the same cuts, but a source that skips one falls behind in number for ever. The union of all sources' barriers is the same for all, but a busy member could not coalesce them | No. A barrier is a watermark, members see different ones, and a commit may fall inside a member's pass |
| How are totals exact then? | Counts for each step in every report grow with a sparse backfill | Two phases. The coordinator names a watermark that is already durable, and members answer with their counts below it |
| Who cuts a range that the log has in part? | The operators, from positions read at the start; or the writer, after a refusal | The writer. It also works with a second writer, and the operators know nothing of positions. It decodes and sorts the range, which is slow but rare |
| Does a restart fence? | Yes, as before; or only a change of definition | Only a change or a stop. A former attempt writes the same rows |
| How do two definitions meet? | Operators that switch by effective time; or the old definition runs to the switch, and the job restarts | The restart. A worker knows one definition. An update costs two warm restarts instead of one |
| How is an added stage computed? | Rewind the whole job, which positions make trivial; or a second group | A second group, the fill. A rewind would stop the other stages for as long as the replay takes: minutes for the main job, hours for a 24 h window |
| The step | 1 ms would cost a hot key's owner 150,000 records/s with 150 members | 10 ms, a constant of the stored format: 15,000 records/s, and no wait beyond the smallest barrier interval |

## What went wrong

- A fill that read back only `retention`, the window and `max_clock_skew` gave other counts than its parent in 2 of 80 seeds, with the same number of rows. Its watermark
  started without the producers' history, so other records were late. It now reads `failover_timeout` and a minute more.
- A copy that followed the changelog to its end freed the undo history of entries that were not committed. Copies now read up to the committed watermark. A worker outside
  the group learns it from the coordinator. This was found by reading, before it ran.
- Two attempts may sum a step's counts differently. A lagging key group that changed from the log's batches to its own in the middle of a step would count events twice, so the two meet
  only between steps. Also found by reading.
- The stall timeout grew with the longest commit. Without epochs on the data path, a hung member's own barriers look fast, so it now grows with the longest gap in progress.
- An orphaned preload's message made a worker take an attempt for prepared while that attempt still waited for its fence.

# One read range

**Problem.** Five places computed which input a job needs, and each omitted another term: the second `retention`, the watermark's history, `max_lateness`, or the writer. Ten bugs (G15, G23 to G30, G83)
followed. `RandomRangesTest` was written first, and 28 of its first 40 seeds fail without these changes.

**Decision.** `JobDefinition.findReadFromMs(window, timeMs)` is the only formula. It is monotonic, so every other bound is a binary search over it, and cannot omit a term. `InputRange` is what the state has: the stored
`inputDeletedThroughMs`, and for a reader what its writer lacks. The writer's part is derived at each use, because the writer finds its own deletion only at its first commit, and again at each rebuild.

The formula now follows `UpdatedDuration.subtractFrom`, as the ids do. With the former "largest value from then on", raising `retention` would have moved the end of an old `Coverage` line into the future, and stopped lookups.

## Options

| question | option | outcome |
|---|---|---|
| lookups outside the range | raise the stage's `historyStart` | withholds the rows too, so a 30-day rule would be silent after a rebuild |
| | a bound in the deployment | needs version 8, and a restart after the first commit |
| | **no route** | chosen. It works with workers of 0.6.0, and a server uses its routes for only 5 s |
| a writer's successor whose input is deleted | start where its readers need it | consumers drop intact rows for missing ones (G26) |
| | **the first start at which its own rows and corrections are exact** | chosen. The reader gets a `Coverage` line |
| | let the reader read the old topic, then the new one | would make the reader exact. Not built: checkpoints, pins and bootstraps would all need two topics |
| end offsets in a new topic | stop the writer at the old end until the reader has committed | exact, but a suspended reader would stop its writer |
| | resolve a timestamp to offsets | a batch of rows spans many timestamps |
| | **wait for the writer; for a continued backfill, a timestamp in the source** | chosen. The backfill may read more rows than its predecessor |

The timestamp cannot equal the old end offsets, which differ by partition. That matters only to records that were late at the continuation, so a successor that would report those starts with the backfill's first row.
The first version did not handle deleted input in that case, and one seed lost a unique row. The timestamp is then that of the backfill's last event, which can only repeat a row.

## Found on the way

- A job with an ambiguous start reads all input, and so has no check during which its corrections are limited. It lowered right rows. A rebuild now applies the known range at once.
- The first version kept an inexact writer at its own intact watermark. A reader that lagged then never got the rows between the two starts (6 of 160 seeds). The writer now starts at those rows if it has their records.
- Before version 8 a rebuild cannot store that earlier rows were incomplete, so a reader lost its `Coverage` line (2 of 220 seeds). Such a job now counts as incomplete from its first start, which may name too many rows.
- One seed lost committed rows without a wait, because the only log node was rolled back right after it had synced them ([F11](../bugs/data-loss/bug-F11-unrecorded-tail-loss.md)). The test now pauses that node for 1 s first.
- A shard that waits for an approval has no leader, and only leaders reported their deletions. Every loaded replica does now. For a log node of 0.6.0 the topic's limits decide, which can add a needless `Coverage` line to a reader.

## Cost

- A `Coverage` line lasts longer by the watermark's history, 135 s by default, and by as much as `retention` exceeds the window. Lookups are errors for that time: for 29 days, if a 30-day window starts on a topic that keeps one.
- An added stage needs twice `retention` of input, as the manual always said.
- A successor keeps all former definitions of its predecessor, and runs those whose rows it can correct.

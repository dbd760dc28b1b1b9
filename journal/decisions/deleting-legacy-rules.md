# Deleting the watermark and key rules of 0.1.0 and 0.2.0

**Problem.** Any reader could start in input of those releases, so their watermark (594 lines), their key checks and their branches in the decoders had to stay for ever.
They still gave wrong answers: [K15](../bugs/upgrades/bug-K15-legacy-value-rules.md) and [legacy-stage-keys](../bugs/upgrades/bug-fill-loses-legacy-classes.md).

## Which jobs end

| option | result |
|---|---|
| a transitional release that runs every job past its old input | rejected: data of every format must open directly, and a suspended job never passes |
| end every job that those releases submitted | simplest, but ends jobs that 0.5.0 has run for weeks and that need nothing old. It also misses a later job that is still reading old input |
| decide from the stored checkpoints and the job's fields (`JobUpgrades`) | chosen |

A job ends if its checkpoint holds the old watermark, if it is an old backfill, if its keys would be normalized or written differently, or if its replay needs the old validation of values.

- **JSON count rows end the job.** The metadata cannot show whether a key of 2^53 or more will occur, and card numbers are that large. Continuing would change a field's type within a topic.
- **The successor of a job with the old watermark starts one `retention` before the commit.** The first design started at the commit. But an uncommitted record that the old rules
  make late has its row after the commit, and under today's rules it may be on time and before the commit. Neither job would emit it. Older records are `expired` under both.

## What was wrong at first

- **"Only old jobs used the old watermark."** Every reader of 0.3.0 to 0.5.0 began with it, until its first batch or fault report, and ignored the read clock until then.
  So the marker in a checkpoint proves nothing: only a stored producer or outage does. `LiveWatermark.hasInput` keeps that start, so those jobs replay exactly. `Release030Test` kept its hash.
- **An old outage as one `RECONNECT` hold.** 0.2.0 repeated the event every 200 ms while a node was silent. Each hold expired by itself, and a backlog after 30 s was late.
  It is now a silence that each repeat extends. Waiting too long costs nothing in stored input.
- **Masking the old batch flags.** The fixture of format 3 then had a late record. Its sparse flag means what `CONTINUOUS_PRODUCER_FLAG` does, and is translated.

Treating old input as unordered, like a backfill's, was rejected: a reader learns that input is old only at its next batch, and the clock has advanced its watermark by then.

## Limit

A job of 0.3.0 to 0.5.0 whose checkpoints have seen no batch yet, but precede old input, looks like any new job. If it was killed between its first commit and its next checkpoints,
about 100 ms, its uncommitted rows were written under the old watermark and are replayed under today's. That matters only for a record that just one of them makes late. It was not reproduced.

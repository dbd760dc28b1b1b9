# Lookups between a start and the first row

**Problem.** With a long slide, the last ended window precedes a stage's first row, so lookups failed for up to a slide ([bug](../bugs/lookups/bug-coarse-slide-update-stops-lookups.md)).

| option | outcome |
|---|---|
| lower `historyStart` by a slide | the stage would also write that window's row, before `start_from` or a second time |
| let a replacement answer for that window | no second state, but it contradicts the row and the earlier answers of the same `window_end` |
| defer the switch to the next window end | the next row would follow the former file, or settings would wait for a day |
| **a starting stage reads back one more window; a replaced one keeps its state until the next window end** | chosen |

The extra window is optional. If its input is deleted, lookups fail as before, and no row is withheld. A successor's start is not moved forward for it.

**Cost.** Up to one more slide of read-back. A replacement needs the memory of both definitions for up to one slide, and one more restart. That applies only in a cluster that has served lookups, and a failure of the job or its
bootstrap drops the former state, so that the update still completes in the memory that it needed before. Any job that exceeds the memory limit on a shared worker drops it too, and restarts ([bug](../bugs/lookups/bug-kept-lookup-state-fails-job.md)). Slides up to 1 s are left out, since the restart would cost as much as the wait. All of it needs cluster version 8.

**Open.** A successor that starts between a replacement and the next window end answers only from that end on.

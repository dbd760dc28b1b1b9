# Watermark jumps

**Problem.** A continued backfill starts its watermark at the end of its rows. F41 and G8 each suspended one limit of one job, from a guess of the next event's time. A model tester then lost events in readers, and within `max_out_of_orderness`.
With the tests written first, 16 of the 30 cases of `ContinuationRecountTest` failed. Four of those also had errors of their own.

**Decision.** A continuation is a jump from a lower bound of a live job's watermark to that end. A record that takes effect at the end has the limits of the start. `ContinuationLimits` computes the start, and passes the jumps down every chain of readers.

| question | option | outcome |
|---|---|---|
| the start | suspend the limits entirely | exact, but every continuation would need all input and all ids. Used only for an empty bridged partition, which has no bound |
| | the last event of each partition | an idle partition widens the read-back without bound, and a bridge's progress can be lower |
| | **the clock minus the disorder and one fault's hold; a bridge's progress; the writer's watermark** | chosen. From cluster version 8, a backfill's checkpoint has the progress (state version 9), and its spec the writer's watermark |
| a reader's jumps | former values, as in the writer | 0.6.0 reads them, so they are used before version 8. They also merge an id that recurs within the jump, and defer a lagging reader's update to its end |
| | **`UpdateHistory.inputJumps`** | chosen. The limits derive from it, and canonical copies before the end keep the reader's own `retention` |

## Cost

- A continuation whose rows end less than `max_out_of_orderness` plus 87 s before its submission, or later, reads that much more input. It corrects records that a live job would find that much too late.
- A job answers no lookup until 5 s after it has passed its own and its writers' jumps, also while it is far behind them.

## What remains

- A backfill from before version 8 has no progress, no writer's watermark and no [bound of a backlog's hold](../bugs/job-updates/bug-continuation-bounds.md), and uses its last events and its submission.
- A reader of count rows lacks the events of the wait, since it cannot read corrections. Only removing [the delay](../bugs/job-updates/bug-G8-continued-backfill-loses-rows.md) would change that.

# After an accepted loss of input, a job emitted and counted events twice

**Status: closed in 0.6.0.** A job now [ends at an accepted gap](../../decisions/successors.md), and its successor recounts the surviving input. The rest describes 0.5.0.

**Found by** a model developer, with the first test of bridges across an offset gap: an export had 400 unique rows for 300 events. A model tester found it at the same time, and also with an application
that sends its lost events again: 1,908 ids twice.

**Cause.** An import's position is lost with the records, so it copies them again. The job took such records for new late ones. Without `deduplicate` it has no ids to drop them by.
With it, it lacks the ids of the rows after its last commit, and an old disk has lost more.

**Fix.** After a gap, a record is `expired` if its event time is before the end of the job's rows at the loss. That class already means "may be a copy of a counted event".
The watermark had passed that time, so any other such record is late anyway. A reader now keeps an `InputLoss` until all earlier event times are expired; before, only until the watermark had passed it. [That was still too short](../data-loss/bug-fill-forgets-input-loss.md).

| rejected | why |
|---|---|
| replay them without a report | records that arrive late during the outage look the same, and would vanish |
| let the import skip them | after a restart it cannot know how far it had copied, and other consumers want them back |

**Costs and limits.** Each repeated record gets an exception row, also where its id would have dropped it. A new event from before the loss gets only that row, and lost state does not regain these events.

**Open (repeat-without-event-time).** A job without `event_time` cannot recognize repeats: their only time is the new append time. It drops them only by the ids that it still has.
Without `deduplicate`, a repeat and a new event are indistinguishable. With it, the job now [reads the lost events back](../job-updates/bug-repeat-without-event-time.md).

**Open (repeat-of-uncommitted-row).** If the output is lost too, the end of the rows is known only up to the last commit. In the tester's run with a whole old disk, Kafka got 36 ids twice instead of 3,252 to 6,337.
No surviving disk distinguishes a row that was visible from one that was never written. Any later bound would expire on-time events that have no row, and so only replace the repeat by a loss.

**Wrong guesses.** I expected the bridges to fail at the gap itself. Both continued, running and restarted, and so did a chained job.
The first fix covered only batches with `gangway.progress`, since other producers' late records are rarely copies. After a loss they often are.

**Tests.** `BridgeOffsetGapTest`, `ResentInputTest` with the expected failures, and `BridgeProgressTest.recordThatMayRepeatALostOneIsExpired`.

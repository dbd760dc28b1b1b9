# After an accepted loss, a bridged job emitted ids twice

**Found by** a model developer, with the first test of bridges across an offset gap. The export of the unique topic had 400 rows for 300 events.

**Cause.** The import's position is lost with the records, so it copies them again. The job took them for new late records. A job without `deduplicate` has no ids to drop them by,
and an old disk has lost the ids together with the input.

**Fix.** After a gap, a record in a batch with `gangway.progress` is `expired` if its event time is before the end of the job's rows at the loss. That class already means "may be a copy of a counted event".
The bridge's progress had passed that time, so any other such record is late anyway. A reader now keeps an `InputLoss` until all earlier event times are expired; before, only until the watermark had passed it.

| rejected | why |
|---|---|
| replay them without a report | records that reach Kafka late during the outage look the same, and would vanish |
| let the import skip them | after a restart it cannot know how far it had copied, and other consumers want them back |
| the same rule for all producers | their late records are rarely copies, and would lose their rows |

**Costs and limits.** Each repeated record gets an exception row, also where its id would have dropped it. State that was lost does not regain these events.
A job without `event_time` cannot recognize them, and drops them only by ids that it still has.

**Wrong guess.** I expected the bridges to fail at the gap itself. Both continued, running and restarted, and so did a chained job.

**Tests.** `BridgeOffsetGapTest`, and `BridgeProgressTest.recordThatABridgeRepeatsAfterALossIsExpired`.

# A job without `event_time` emitted a resent event again (partly open)

**Status: closed in 0.6.0.** A job now [ends at an accepted gap](../../decisions/successors.md), and its successor recounts the surviving input. The rest describes 0.5.0.

It remained from [the fix for resent events](../bridges/bug-import-repeats-after-loss.md), whose rule needs an event time.

**Cause.** Rows are visible before their commit. After the loss, the job continues from its commit, and cannot read the lost events again. So it lacked their ids.
If it had to rebuild its state too, it lacked the ids of all lost events.

**Fix.** A unique row is the whole event, its timestamp is the effective time, and its partition is the key group. An attempt that starts before the end of the rows at a loss
passes these rows to its deduplication (`UniqueRowReplay`). So the ids and the windows regain the events, and the changelogs get them in the usual way. The partition's position keeps the row from
being written again. If the input still has the event, that copy wins, and the restored one counts as no duplicate. No stored format changes.

**Wrong guess.** The first fix covered only a job without `event_time`, and not its fills. A model tester then had an added stage count 80 for 60 events, since its fill took the resent copies as canonical.
And with `event_time`, 20 ids were emitted again when their copies had a new time. Every attempt now replays the rows, and a fill's deployment names its parent's unique topic.

| rejected | why |
|---|---|
| restore only the ids | the resent copy is dropped, and later windows lack the event |
| take the ids from the uncommitted changelog | it may be ahead of the unique topic, and the event would never get its row |
| read all rows before the first barrier | a rebuild would hold the values of two retentions in memory |

**Open (repeat-without-event-time).** An event can have a count row and no unique row: the job has no unique topic, the row is lost too, or the job crashed between the two appends. A count row names no id,
so nothing that survives tells whether a resent event has one. Only count rows that wait for the ids' append would, at one more sync in every row's latency.

**Tests.** `ResentInputTest.jobWithoutEventTimeEmitsAndCountsEventOnce`, `addedStageCountsTheLostEventLikeTheOtherStages`, `copyWithANewEventTimeIsDropped`, `rebuiltJobCountsAndReportsLateEventsOnce`,
`rebuiltJobWithoutEventTimeRegainsTheIdsOfLostInput` and `uniqueRowIsRestoredWithItsWriterSchema`.
`jobWithoutEventTimeAndUniqueRowsCountsEventOnce` is the expected failure.

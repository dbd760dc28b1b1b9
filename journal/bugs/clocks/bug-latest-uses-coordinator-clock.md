# A coordinator's wrong clock moved `start_from: latest`

**Found by** a model tester. With the active coordinator 20 s ahead, 1,922 of 2,715 events after the submission had neither a row nor an exception.

**Cause.** The coordinator compared its own wall clock with append times. The simulation confirmed the same mistake in two more places: the time from which an updated
registry schema applies, and the time through which a denied schema id is missing. Both gave records the wrong class. A continued backfill took its times in the same way.

**Fix.** All use the log's time, as the log nodes' heartbeats report it. So does a job's submission time; status converts it to compare it with incidents.
Without any heartbeat, a submission with `latest` waits, and a denial covers only the record that asked.

**Rejected.** Trusting the wall clock while it is near the log's would keep the gap for small errors. The estimate is only ever behind, by a heartbeat's transit, which loses no row.

**Limit.** Two times still come from the wall clock: that of an update while no log node is up, and the one from which an upgraded job has the current decoding rules.

**Tests.** `CompleteRowsTest.latestCountsRetainedEventsAndDropsTheirCopies`, `SchemaRegistryTest.idThatWasOnceMissingGetsTheSameSecond` and
`updateOfASuspendedJobLeavesItsBacklogTheFormerSchema`, in their cases with a clock error.

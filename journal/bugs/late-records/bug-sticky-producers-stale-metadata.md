# Sticky producers kept results 2.5 s behind after a leader change

**Found by** the run of [fleet-restart](bug-fleet-restart.md). In `java-keyless pause-5 --rate 4000`, the delay lasted for 60 s, and still recurred after 119 s.

**Cause.** A sticky producer learns of a new leader only when it next moves to the former one. The stored events showed about two such refusals per second, each with a hold of `retry_timeout`.
The first guess, that the refusals for a silence continued, was wrong.

**Fix.** A refusal over 11 s after a leader change starts one [metadata refresh](bug-F70-stale-metadata-after-hold.md) of 2 s. In two runs of 300 producers, the refusals then ended 14 s after the change, apart from one or two.
The return of the leadership, about 20 s after the pause, starts another such period.

**A limit (stale-metadata).** The refresh misses producers that are idle or not idempotent. Their refusals still hold, since their records would otherwise be late. A [redirect](../../decisions/redirect.md) cannot help: the former leader is alive, and an idle client reads no response.

**Tests.** `FaultEventsTest.refusalLongAfterALeaderChangeRequestsOneMetadataRefresh`, and `refusalOfAnIdleProducerWithStaleMetadataIsReported`.

The second of these ends with the expected failure of stale-metadata.

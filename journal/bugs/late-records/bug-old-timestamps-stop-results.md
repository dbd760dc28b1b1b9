# old-timestamps-stop-results: old Kafka timestamps passed for a backlog

**Found by** the model that wrote [the hold for a series of stalls](bug-stalled-neighbour-shard.md), and by a model tester. With syncs of 60 ms and timestamps that were 3 minutes old, even in another topic of the producer,
one killed log node stopped results for 101 s. Release 0.6.0 took 6 to 7 s. Never released.

**Cause.** A new leader has not seen its predecessor's stalls, so an unavailability, a leader change or a refusal explained any age. Each later stall then held from the timestamp, and explained the next one.

**Fix.** Every replica follows the shard's stored reports (`StoredHolds`). Such a fault now explains only the age of those holds, plus 2.5 s. The watermark has passed any older batch, so a hold from it saves no backlog.

That left 28 to 31 s for the other topic. `ClientQueue` compared the ages of all of a connection's batches, so a saturated client's whole saturation counted as a wait, from which each stall then held. It now compares those of one topic.
The reproduction's longest lags are then 3.1 s, and 4.5 s for the other topic.

| option | outcome |
|---|---|
| learn each producer's offset while no fault explains its age, and subtract it | built and removed. It fixed the simulation, but learns nothing for as long after any fault as the offset is. It would also subtract a straggler's age from the same producer's real backlog |
| take a refusal's stored age as a hold's start | failed: that age comes from the timestamps too. Consecutive refusals form a series instead |
| merge all overlapping holds into one series | failed: a model tester had 84 s of stalls without a backlog explain timestamps of that age (`StoredHoldsTest`) |
| scan the stored events at the fault | not built: only two segments have them in memory |

**Costs and limits.**

- Timestamps that are older than the fault's holds no longer cover their producer's real backlog in a series of stalls. That is as in 0.6.0.
- Timestamps that are at most as old as those holds still count, so the watermark can trail by their age for up to 75 s. No node can tell them from a backlog.
- A restarted replica knows the holds of its last segment only.

**Test.** `StalledNeighbourShardTest.timestampsFromBeforeEveryHoldAreNoBacklog`: the lag 7 s after a stall fell from 10 s to under 2. That class passed 100 seeds. `ClientQueueTest` has the other topic.

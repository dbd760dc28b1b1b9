# stalled-neighbour-shard: a series of slow commits made records late

**Status.** Fixed in the simulation; not rerun at full size.

**Found by** a run of 20ff5b60 with 18 log nodes and 8 steady Java producers (`request.timeout.ms=1000`): 241,508 records were late. One node led two input shards.
One of them had a replica cut off, and its other follower's disk stalled repeatedly. Nearly all late records were in the healthy shard.

**Wrong guesses.**

- That one stall of 5 s with timeouts ends the hold. A shard that has stalled for 1 s is `unavailable`, and no wait elapses then. Single stalls of 5 s and 35 s made nothing late, with either request timeout.
- That timeouts are needed. They only make it likelier.
- That a close after a long wait should count as a refusal. It would cover neither default timeouts nor the retries after the last timeout, so it was not built.
- That the node's own record of stalls and faults bounds a backlog's age. A new leader has not seen the stalls before the unavailability: 4 of 95 cases still failed.

**Causes.**

1. Each stall held from its own start, on the assumption that a Java client's next request empties its queue. It does not while the client repeats its unanswered batches, one for each partition and commit, or if
   `max.request.size` limits it. Readers see no repeated batch. With commits of 0.3 to 1 s the holds moved on, and a steady producer lost its own hold after `producer_timeout`.
2. Only a client with five unanswered requests counted as blocked by another shard. One that retries, has a lower limit or has just timed out did not.

The run's logs have no fault reports, so its cause is inferred: the disk was slow for 12 s, and the input rate shows a backlog that lasted from the first stall until after the second.

**Fix.** `ResponseWaits`: any produce request that is unanswered for 40 ms is a stall of all topics of its connection, until it commits. `StallSeries`: a stall that follows a stall or fault holds from the creation of the oldest batch that it keeps waiting.
Only the leader's `delayMs` changes, so formats and readers are the same, and 0.6.0 workers apply it.

**Costs and limits.**

- While a backlog meets slow commits, results wait for it, and up to `retry_timeout` longer.
- A real backlog holds for up to 75 s. Old Kafka timestamps [looked like one](bug-old-timestamps-stop-results.md).
- The next leader of a planned move does not know the previous one's series of stalls.
- Below five unanswered requests the read clock does not wait, so `max_out_of_orderness` must cover the first 40 ms for producers that are not steady.

**Test.** `StalledNeighbourShardTest`. Cases with late records, in a grid of 41 and with random seeds (`-Dneighbour.seeds`):

| code | grid | seeds |
|---|---|---|
| 97c46035 | 14 | 16 of 60 |
| 4c8025d1 | 10 | 15 of 60 |
| fixed | 0 | 0 of 300 |

Five cases of the grid and one seed are kept.

# A stall of over 1 s in one shard made records late in its leader's other shards

**Found by** a model tester: 25 to 39 late records in each of four runs, with one log node stopped and a slow sync on another.

**Cause.** Responses are in order, so the stalled shard blocks a producer's connection at five requests, and with it the records for every shard of that node. Only the stalled shard reported a `delay`.
The read clock covers a blocked producer for 1 s, and the shard counts as unavailable only after 1.3 s. Other topics got no hold at all.

**Fix.** A connection that has been blocked for 40 ms is a `delay` in the node's shards of every topic that it has written to. As with a commit, the delay ends with the connections that it found, so that a slow disk cannot stop the watermark.

Beginning the later hold at the stall's start was rejected: a reader's held watermark has passed that time, and never decreases.

**Test.** `FaultEventsTest.producerThatAnotherShardsStallBlocksIsADelayUntilItsResponse`.

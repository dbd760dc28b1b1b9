# F85: lookups by time ended a log node

**Found by** a model tester: eight consumers that looked up a time in 600 partitions with batches of 900 KB exhausted 512 MiB of direct memory.

**Cause.** All searches of a request started at once. Each read a whole batch, which no budget counted.

**Fix.** `SearchQueue` runs four searches of a request at a time, and each reserves the size of a batch in the `ResponseBudget` first.

**Same mistake.** A fetch started 32 reads on one reservation, although each returns a whole batch: 12 consumers held 346 MB in the test. A further concurrent read now starts only if the reservation covers a batch for each.
That also confirmed a suspected starvation: under a small `fetch.max.bytes`, a live partition always filled the response before a backlog. A round now starts at a random partition, and at a random one of the two kinds.

**Cost.** A fetch has at most 7 disk reads in flight, and one if its `fetch.max.bytes` or its share is below 2 MiB. The effect on throughput was not measured.

**Tests.** In `WireProtocolTest`: `boundsTheReadsOfLookupsByTime`, `boundsTheReadsOfFetchesWhoseBatchesExceedTheirShare` and `livePartitionDoesNotStarveABacklogUnderASmallFetchLimit`.

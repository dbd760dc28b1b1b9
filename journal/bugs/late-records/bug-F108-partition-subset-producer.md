# F108: a busy producer that writes to only some partitions had late records after its own pause

**Found by** a model tester: about 2,650 late records in three pauses of 400 ms, and 2 to 4% of all records in the main job at 1M events/s.

**Cause.** Only batches of a producer that covers all partitions of its shard earned steadiness. That keeps sticky partitioners from stalling the watermark each time they move on. The log saw the producer fall silent, so this was our bug.

**Fix.** A sticky partitioner fills one partition at a time, and leaves after at most twice `batch.size` bytes. So the leader now sets the same flag once a producer alternates between partitions, or has written 2 MiB to one.
The flag is stored with the batch and the readers' rules are unchanged, so stored input replays as before.

A time instead of bytes was rejected: a sticky producer of 20 events/s stays for 18 s. Ending the hold when the producer continues elsewhere was rejected too: it usually continues in another shard.

**Limit.** A producer with one partition in a shard is protected for [only 100 ms](bug-fleet-restart.md) during its first 2 MiB. A threshold of 64 KiB [stalled jobs](bug-sticky-producer-stalls.md).

**Not traced.** The tester's runs also had seconds of input delay in their first 10 s. In one cold start of the standard load at 200,000 events/s on five cores, the generator fell 21 s behind, and the slowest
captured response to a producer took 304 ms. That suggests the client, but the tester's load was not repeated.

**Tests.** `ProducerMonitorTest.flagsProducerThatStaysOnOnePartition` and `flagsProducerThatAlternatesBetweenSomePartitions`.

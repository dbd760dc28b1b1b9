# F108: a busy producer that writes to only some partitions had late records after its own pause

**Found by** a model tester: about 2,650 late records in three pauses of 400 ms, and 2 to 4% of all records in the main job at 1M events/s.

**Cause.** Only batches of a producer that covers all partitions of its shard earned steadiness. That keeps sticky partitioners from stalling the watermark each time they move on. The log saw the producer fall silent, so this was our bug.

**Fix.** A sticky partitioner leaves after `batch.size` bytes, however long that takes. So the leader now sets the same flag once a producer has written 64 KiB to a partition without a gap of 200 ms.
The flag is stored with the batch and the readers' rules are unchanged, so stored input replays as before.

A time instead of bytes was rejected: a sticky producer of 20 events/s stays for 18 s. Ending the hold when the producer continues elsewhere was rejected too: it usually continues in another shard.

**Cost.** A sticky producer with a `batch.size` above 64 KiB that stays for over a second looks dedicated, and delays results by `producer_timeout` when it moves on. The leader raises the threshold once it has seen that producer return to a partition that it had left.

**Not traced.** The tester's runs also had seconds of input delay in their first 10 s.

**Tests.** `ProducerMonitorTest.flagsProducerThatStaysOnOnePartitionButNotAStickyOne` and `learnsTheLargerBatchSizeOfAStickyProducer`.

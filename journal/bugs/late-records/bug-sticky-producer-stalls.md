# A sticky producer with a large `batch.size` stalled the job

**Found by** a model tester who attacked the fix of [F108](bug-F108-partition-subset-producer.md): one keyless Java producer with `batch.size=262144` gave a P99 of 2.05 s with no fault.

**Cause.** That fix took a producer for dedicated after 64 KiB in one partition, and raised the threshold when it returned to a partition. My guess that it would soon return was wrong: with 150 partitions it hardly ever does.

**Fix.** The threshold is what no sticky partitioner exceeds, 2 MiB, and nothing is learned. A producer that alternates between partitions is not sticky, and is flagged after 16 changes.

**Test.** `ProducerMonitorTest.flagsNoStickyProducer`.

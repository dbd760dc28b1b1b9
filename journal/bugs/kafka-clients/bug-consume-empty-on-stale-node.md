# `topic consume` printed nothing and succeeded while a log node was cut off

**Found by** a model tester: 5 of 15 runs printed none of 100 records of a topic that was created during the cut.

**Cause.** The command took the partitions from a log node. One with an outdated topology listed none, and a topic without partitions is at its end.

**Fix.** The partition count comes from the coordinator, so the consumer finds the end of every partition or fails. [F73](../late-records/bug-F73-stale-metadata.md) makes such a node disconnect its clients, but only after some seconds.
The verifier already fails on an empty list.

**Test.** `TopicConsumerTest`.

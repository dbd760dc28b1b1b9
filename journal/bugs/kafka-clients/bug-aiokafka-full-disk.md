# A full disk failed aiokafka's sends

**Found by** a model tester: 119 sends failed in 6 s, and an idempotent producer never sent again, since the dropped batch left a gap in its sequence.

**Cause.** aiokafka 0.10 uses Produce version 7, but does not retry `KAFKA_STORAGE_ERROR`. The log replaced that error only below version 4.

**Fix.** It is `NOT_LEADER_OR_FOLLOWER` below version 8, the first with an error message. Java clients still get the cause.

**Test.** `DiskSpaceTest.refusesProduceVersion7WithAnErrorThatAiokafkaRetries`.

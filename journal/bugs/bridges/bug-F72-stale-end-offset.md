# F72: a cut-off leader listed end offsets below `committed_watermark`

**Found by** reasoning (K19), and shown by a model tester.

**Cause.** `ListOffsets` read the local index. A deposed leader learns of its successor only after 2 s.

**Fix.** It first commits an entry in each shard that it asks, except for earliest offsets. A lease was rejected, since it would rest on the clocks.

**Cost.** One synced entry per shard and request.

**Test.** `KafkaEndpointFaultTest.leaderWithoutItsFollowersReportsNoEndOffset`.

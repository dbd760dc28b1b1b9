# An input topic grew by 10 KB/s while its producers were refused

**Found by** a model tester, as a lead. It repeated with a job that has `event_time`: each of three shards grew by 3.4 KB/s.

**Cause.** Records above the held watermark kept the source from being idle. So it fetched every 10 ms, and the leader wrote a clock entry for each fetch, into the disk's reserve.

**Fix.** While a shard's last fault report says that the topic lacks space, its leader writes at most one clock entry in 250 ms, as for an idle job. A shard then grew by 133 bytes a second.

**Test.** `DiskSpaceTest.readerOfARefusedTopicMakesItsShardGrowOnlyAsAnIdleOneDoes`.

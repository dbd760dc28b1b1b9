# A small size limit is kept once for each shard (open)

**Found by** a model tester who attacked the fix of F5: 2.9 times a limit of 2 MiB stayed readable with three log nodes. Nothing is lost.

**Cause.** Leaders report their sizes only at the starts of segments. I had assumed that a segment is at most an eighth of a shard's part of the limit. That is false for segments
from before the limit was set, and for a shard that also has a topic without a limit. The excess is at most one segment, 64 MiB by default, for each shard.

**Not fixed.** Finer steps need the clock at positions within a segment, which only a scan of its entries gives. Smaller segments would not help a limit that is set later.
The fix of F5 stays, because that bug deleted records.

**Test.** `TopicRetentionTest.topicLimitBelowOneSegmentAppliesToAllShardsTogether`, an expected failure.

# A small size limit was kept once for each shard

**Found by** a model tester who attacked the fix of F5: 2.9 times a limit of 2 MiB stayed readable with three log nodes. Nothing is lost.

**Cause.** Leaders reported their sizes only at the starts of segments. I had assumed that a segment is at most an eighth of a shard's part of the limit. That is false for segments
from before the limit was set, and for a shard that also has a topic without a limit. The excess was at most one segment, 64 MiB by default, for each shard.

**Fix.** A leader scans each segment that has too much of the topic once, and reports sizes at points within it (`SegmentSamples`). Smaller segments would not help a limit that is set later.

**Cost.** An output topic with a limit of under about 1 GiB for each shard, beside one without a limit, makes its leaders read the shard's entries once more.

**Test.** `TopicRetentionTest.topicLimitBelowOneSegmentAppliesToAllShardsTogether`.

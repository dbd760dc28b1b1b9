# A log node that was cut off from its peers kept its idle shards

**Found by** a model tester. The node still reached the coordinators. Results stopped for the whole cut, 97 s, with a restart of the job every 15 s.

**Cause.** A leader counted as stalled only while an entry waited. After 2 s without a majority it refuses appends, so a shard that got none in those 2 s never had one.

**Fix.** A leader's report counts the silence of its majority as a stall.

**Test.** `LeaderReportTest`. Two tests of the whole simulated cluster passed without the fix, and were dropped.

# cold-late-producer-delays-rows: a few old events delayed every row of a new topic

**Found by** a model tester. A producer of 12 to 18 events/s that were 0 to 8 s old, and that started with its topic, delayed all rows by 6 to 10 s without a fault. Never released.

**Cause.** A producer that is [behind at a cold start](bug-A23-cold-start-gaps.md) may have gaps of up to 12 s until it is current. This one never is, so its backlog never timed out.

**Fix.** A client sends a backlog in order. So the long gaps also end once a quarter of the producer's last 16 records are over `max_out_of_orderness` older than their predecessors.
Resent copies from before its position do not count. A fixed period was rejected: real cold backlogs lasted over 30 s.

The reproduction's median latency is 0.57 s from its second interval of 10 s on. The first had up to 3.2 s, while the cold start still explains any delay.

**Test.** `FaultHoldTest.producerOfUnorderedEventsHasNoLongGapsAfterAColdStart`.

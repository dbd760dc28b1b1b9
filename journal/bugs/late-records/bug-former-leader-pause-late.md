# former-leader-pause-late: a short pause of a former leader makes records late

**Found by** a model that tested the handover. After a drain, librdkafka uses the former leader once for each partition. With pauses of 250 ms on that node and a `max_out_of_orderness` of 100 ms, up to 5 of 8 records were late. Release 0.6.0 has it too.

**Cause.** A pause below the 300 ms of a silence is covered only by read clocks. The new leader's covers the former leader's sockets until the read passes end, and a client may keep that node for 5 minutes.

**Open** for drains, exclusions and returns to the preferred leader. Moves for speed [are not made](../../decisions/move-costs.md#late-records) for a job with such a margin and irregular producers, unless those have been idle for so long that the log has forgotten them.

**Test.** `ForwardingTest.readClockWaitsForAPauseOfThePreviousLeader` has the expected failure, and `NoisyLogHostTest` the planner's rule.

`FastLeaderTest.inputShardWithAStallLeavesASlowLeaderAtASmallDisorder` is the expected failure for the shard that stays. The job of that class had been given 500 ms of disorder instead of 50 when the rule was added, which hid that cost.

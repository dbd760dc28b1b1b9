# Two log tests failed when a new file shifted the simulation's random draws

**Found by** the full test run after the log began to write its committed positions (F11).

**`FaultEventsTest.restartOfAllNodesAwaitsUnknownProducers…` showed a bug.** A node that started in the millisecond of its shard's last entry did not count as restarted, so there was no `reconnect` hold. The comparison now includes that millisecond.
It still derives the entry's age from the log's clock, so a backward step of all clocks during a restart of all nodes might hide the restart too. That was not tried.

**`InputScheduleTest.readOnASlowNetworkWaitsForOneCommitAndItsAnswer` was wrong.** One of 100 fetches took 24 ms, against a bound of 23. The test drew disk latencies, and the bound held only for some seeds:

| 30 seeds | seeds above the bound | mean sum of the delays, ms |
|---|---|---|
| with the new writes | 17 | 1,894 |
| without them | 20 | 1,897 |
| with them, and each disk at the mean of the drawn latencies | 0 | 1,955 |

So the writes delay no fetch. The test now has the constant latency, with the same seed, load and bound. The longest delay is exactly 23 ms, so any further millisecond fails it.

A model that had not written this checked it with mutations. The constant latency alone was less strict: it missed a `ReadClock` retry of 5 ms, and only 4 of 19 constant latencies meet the bound.
So a second test keeps the random latencies, over 30 seeds and with a bound of 26 ms. None of 130 seeds exceeded that, and 32 did with that mutation.

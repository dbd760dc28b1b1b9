# The log collapsed at about 430 of the documented 1,000 topics

**Found by** two testers, as a `LOG_OUTAGE` during bulk creation. Repeated with 3 coordinators, 3 log nodes and 2 workers on four shared cores, and topics of 6 partitions, so three shards each.
From topic 429 on, a creation took 2 to 35 s. After 10 minutes there were 523 topics, 26,178 leader changes, and 11 coordinator terms. Each log node had up to 1,600 threads.

**Cause.** A feedback loop. A pause of 30 ms is an event of every input shard, and each shard synced it at once, on a thread of its own. Those threads starved the event loop, which is the next pause.
They also starved the coordinators on that host. A tester once lost a coordinator process in such a run; that did not recur, nor with 781 topics on two cores, so its cause remains a guess.
Three loops were quadratic: each topic scanned all shards in every tick, each appointment counted all leaders, and each change of a shard's state sent a report of all shards.

**Fix.**

- At most 64 threads write (`MutationQueues`), and shards without a batch or a job take turns to write events (`TickSchedule`).
- The three loops are linear, or rate-limited.
- Retention and heartbeats visit only partitions that have had a batch. While a node was down, each heartbeat listed all partitions; now it omits the shards that serve.
- Part of the report was false: the first elections of successive new shards overlapped, and counted as one outage of up to 114 s. An outage is now timed for each shard.

| afterwards, one run each | result |
|---|---|
| create 1,000 topics of 4,096 partitions, four at a time | 178 s, no leader change. Some new shards took over 1 s to serve |
| kill a log node, 948 topics | all shards serve after 2.7 s; it has recovered 17 s after its start |
| restart of all nodes, 948 and 988 topics | 119 s on a shared disk, 44 s on tmpfs |
| restore of a backup that lacks the newest of 990 topics | 100 s; all 7,859 records read |
| kill a log node, then restart all, 1,000 topics of 4,096 partitions | 12 s, and about 100 s |

**What failed.** Ticking idle shards only every fourth time took a log node from 107% to 101% of a core, and followers were then reported as out of sync. It was removed.

**Still open.** The idle cost is linear: ticks, keep-alives on two connections per shard, and full heartbeats and assignments. It saturated the four cores, so appends took 0.3 to 0.7 s at the median,
and two outages of 2 s followed the restore. Removing it needs shared connections and incremental messages. No job ran in these measurements.

**Tests.** `MutationQueuesTest`, `ManyTopicsTest` and `ShardSupervisionTest.firstElectionsOfSuccessiveTopicsAreNoOutage`. The loops have no test of their own.
`tools/known-issues/run many-topics` is the expected failure. On two cores, a log node took 33% of a core and 1,533 descriptors with 300 topics, and 7% and 84 with one; restarts took 46 and 14 s. The limit is 15%.

**Open as many-topics.** 1,000 idle topics take a third of a core on each log node, and half of one on the active coordinator. With all nodes on two busy cores, a failover then took 3.6 s, and a restart 93 s.

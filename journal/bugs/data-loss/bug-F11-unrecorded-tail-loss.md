# F11: the loss of every copy of the newest entries can go unnoticed

**Found by** reasoning (K3), and shown by a model tester: all nodes were killed, and the last 60 ms were removed from all three replicas. The shard continued, and reused 20 to 60 acknowledged offsets.

**Cause.** An election compares its log with the position that the coordinators have recorded, and with the offsets that jobs have committed. Both trail the acknowledgements.

**What was detectable, and is fixed.** Heartbeats report the commit position every 100 ms, but `PositionRecorder` read only those of live nodes, every 500 ms. When all log nodes ended,
the active coordinator forgot up to 500 ms that it had been told. It now keeps the highest reported position, and records it before it appoints a node that has registered again.
`ShardLossTest.lossOfEntriesThatAHeartbeatHasReportedIsDetected` failed in four of its five phases before.

**A second part that was detectable.** The proof below assumes that the entry leaves no trace on any disk. The reproduction only cut the segments, so a trace beside them would have survived. A leader now writes its unrecorded commit
positions to `commits/positions`, and its next process presents them when it registers. The coordinators record them before they assign it anything, so the existing check of the election finds the loss.
This also covers a single replica whose newest entries are damaged. `ShardLossTest.lossOfUnreportedEntriesFromAllSegmentsIsDetected` failed in both cases before. It needs cluster version 8.

The cost is at most 200 writes a second to the page cache of each log node. It was not benchmarked. No acknowledgement waits for them, so the entries of the last 5 ms have no trace. A sync of that file would not help: a disk that loses
synced entries may lose it too. The election knows the position only if its leader gets the assignment that the registration causes before the restarted replica has loaded its files and answered.

**Other options,** which were reasoned about and not built:

| option | outcome |
|---|---|
| the shard's leader epochs | an epoch names the writer, not how far it wrote. Both runs below have the same epochs, on every disk and at the coordinators |
| incarnations and unclean ends | they show that all replicas crashed, which holds in both runs. Waiting on that evidence would need an approval after every power loss |
| an offset floor after every crash of all replicas | reuses no offset, but detects nothing. No bound on the lost records is known while the coordinators are down, so each power loss would move all offsets by 100,000,000,000 |
| Kafka's leader epochs in batches, with `OffsetForLeaderEpoch` | the consumer compares the offsets, and the request does not contain its own. So the log still learns nothing, and a lost record that nobody has read stays unnoticed. A running consumer could rewind by itself; the endpoint stores no epoch in batches, so that would be a new feature |

**What stays open, with the proof.** Take two runs. In the first, an entry is synced on the replicas and acknowledged; before any message about it reaches a coordinator, all log nodes end, and all their disks
lose the entry and whatever was written after it. In the second, they end just before the entry arrives. Every surviving disk and node is the same in both. The second is an ordinary power loss, after which the shard must continue.
So it continues in the first. Only the client knows the difference, and the Kafka protocol gives it no way to say so that a client cannot also send by mistake: a committed consumer offset may be any number.

A client that survives does not change that. Its two possible signs also occur in the second run, so a shard that waited for them could be stopped by any client:

| sign | without a loss |
|---|---|
| an idempotent producer's next batch leaves a gap in its sequence | the producer has given up a batch during the outage |
| a consumer fetches beyond the end | it has sought or committed that offset, or read a deleted topic of the same name |

Recording each position at the coordinators before the acknowledgement would only add their disks to the set that must fail together. It would also stop all input while the coordinators are down, which
the manual promises not to do.

The open case needs every replica's disk to lose synced data at once. It is a [documented limit](../../../docs/log.md#damage-and-loss), for which `ShardLossTest.lossOfEntriesThatNoNodeHasRecordedIsATornWrite` is an expected failure.
Since 0.6.0 [workers also report](../../decisions/successors.md#what-lost-nothing-means) the positions that they have seen.

**Open as F11.** If every copy of a shard's newest entries is destroyed with every record of their position, the log reuses their offsets unnoticed. That is the last 5 ms; 100 ms if the leader's whole disk goes back, or 1 s if the coordinator fails too.

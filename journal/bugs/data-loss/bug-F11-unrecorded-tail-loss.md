# F11: the loss of every copy of the newest entries can go unnoticed

**Found by** reasoning (K3), and shown by a model tester: all nodes were killed, and the last 60 ms were removed from all three replicas. The shard continued, and reused 20 to 60 acknowledged offsets.

**Cause.** An election compares its log with the position that the coordinators have recorded, and with the offsets that jobs have committed. Both trail the acknowledgements.

**What was detectable, and is fixed.** Heartbeats report the commit position every 100 ms, but `PositionRecorder` read only those of live nodes, every 500 ms. When all log nodes ended,
the active coordinator forgot up to 500 ms that it had been told. It now keeps the highest reported position, and records it before it appoints a node that has registered again.
`ShardLossTest.lossOfEntriesThatAHeartbeatHasReportedIsDetected` failed in four of its five phases before.

**What stays open, with the proof.** Take two runs. In the first, an entry is synced on the replicas and acknowledged; before any message about it reaches a coordinator, all log nodes end, and all their disks
lose the entry. In the second, they end just before the entry arrives. Every surviving disk and node is the same in both. The second is an ordinary power loss, after which the shard must continue.
So it continues in the first. Only the client knows the difference, and the Kafka protocol gives it no way to say so that a client cannot also send by mistake: a committed consumer offset may be any number.

Recording each position at the coordinators before the acknowledgement would only add their disks to the set that must fail together. It would also stop all input while the coordinators are down, which
the manual promises not to do.

The open case needs every replica's disk to lose synced data at once. It is a [documented limit](../../../docs/log.md#damage-and-loss), which `ShardLossTest.lossOfEntriesThatNoNodeHasRecordedIsATornWrite` shows.
Since 0.6.0 [workers also report](../../decisions/successors.md#what-lost-nothing-means) the positions that they have seen.

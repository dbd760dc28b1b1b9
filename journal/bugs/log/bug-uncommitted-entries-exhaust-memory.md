# A leader of many shards ran out of memory when its followers stalled

**Found by** a model tester, from reading. On real processes, a node with 512 MiB of direct memory that led 18 shards halted within seconds, when its two peers were paused and 96 producers sent 690 MB.

**Cause.** Each shard could hold 64 MiB of uncommitted entries, and the node had no total. A leader refuses clients only after 2 s without a majority.

**Fix.** Above 128 MiB in all, a shard accepts appends only below an equal share of 64 MiB. So the total is at most 192 MiB and one request for each shard, and a shard that commits is not refused for the others' stall. The same run no longer halts the node.

**Followers.** A follower with a hung disk held up to 16 MiB for each shard: 68 MB for four shards in the simulator. Now, once a peer has 32 MiB of one node's entries unsynced, each shard waits at 1 MiB. So it holds at most 32 MiB for each leading node, and two chunks for each shard. A new session still starts with an empty window. `LogLinkFaultTest.followerWithAHungDiskReceivesABoundedTotal` shows the bound. Neither real processes nor throughput were measured.

**Test.** `LogLinkFaultTest.leaderOfSeveralShardsWithoutFollowersBoundsTheirTotal`.

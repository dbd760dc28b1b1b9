# Idle shards

## Problem

With 1,000 idle topics of 6 partitions, each of three log nodes holds 3,000 replicas. Every tick (50 ms) and every heartbeat (100 ms) visited all of them, several times.
In a profile of such a node, the shards' ticks were 31% of the CPU, the disk budget 13%, the heartbeat 12%, and the fault detector and pings 15%. The active coordinator spent 27% on decoding heartbeats.

An idle shard has nothing to do but to check its retention, so the floor is one visit in a few seconds.

## Options

| option | outcome |
|---|---|
| several topics in one shard | rejected: a topic's space, faults and deletion would concern its neighbors, and it needs a new placement |
| a timer for each duty of a shard | rejected: a missed timer is a shard that hangs |
| **explicit wake-ups, and one tick per second without them** | chosen. A missed wake-up costs a second |

A shard that a job uses is never dormant, so the main job's timing is unchanged.

## What failed

- A new leader got its cache limit with its first tick, which it used to get from the assignment. Until then it evicted everything, and the warm-up, whose disk stores nothing, hung. The limit now follows each change of role.
- A dormant output shard freed its disk too slowly (`TopicRetentionTest`), probably because erasure advances by one segment for each tick. Output shards belong to a job, and now stay awake.
- With one update of the disk budget per second, a removal was accepted for a disk that had just shrunk (`ReplicaMoveTest`). A jump of the free space now updates it at once.

## Measured

Both builds ran at the same time, each with all nodes on two cores of an overloaded host, without a disk. One run each:

| before; after | 300 topics | 1,000 topics |
|---|---|---|
| idle CPU of a log node | 23%; 9% | 48%; 33% |
| idle CPU of the active coordinator | 27%; 19% | 50%; 55% |
| append, P50 in ms | 10; 7 | 283; 24 |
| append, P99 in ms | 41; 31 | 562; 162 |
| failover of 20 topics, s | 0.8; 1.0 | 2.6; 3.6 |
| restart of the cluster, s | 37; 32 | 77; 93 |
| file descriptors of a log node | 338; 341 | 338; 341 |

With 1,000 topics both builds were so starved that leaders moved thousands of times. An earlier pair of consecutive runs on four such cores had 65 and 41% of idle CPU, equal appends, failovers of 1.5 and 6.1 s, and restarts of 42 and 62 s.
So the failover was slower in all three pairs, and the restart in two. The cause is unknown.

What remains on a log node is the fault detector, whose ticks and pings visit every topic, and the events that each pause of the host makes every shard write. The coordinator checks every shard every 100 ms.

## The failover

A profile of a failover with 1,000 topics had 61% of a surviving node's loop in its tick, and 15 of those points in the heartbeat's reports: 2,000 shards were awake, and the elections' tasks waited behind their ticks.
Now at most 200 shards that no job uses get a tick, in turn, and only those and the ones that changed are reported.

| three log nodes and one coordinator on four busy cores; from the kill until no shard is unavailable | s | moved leaders | CPU of a surviving node, s |
|---|---|---|---|
| release 0.5.0, after the topics' creation | 3.6 | 927 | 4.5 to 4.8 |
| before, after their creation, with a profiler | 3.7 | 1,000 | 3.4 to 3.5 |
| before, after a restart; two runs | 1.9, 1.8 | 1,144; 1,000 | 1.4 to 1.8 |
| after, alternating with those | 1.5, 1.0 | at least 805; 379 | 1.0 to 1.2 |

The runs lost different numbers of leaders, so **the gain is not established**. Nor did the first two rows show the slowdown against 0.5.0 again.

# Read budgets of a log node

**Problem.** Limits applied to one partition, shard or connection, and sizes were checked after the allocation. Use within the documented limits halted log nodes, or produced a response above a frame:
[G32](../bugs/log/bug-G32-fetch-exceeds-frame.md), [G33](../bugs/log/bug-G33-restore-halts-log-nodes.md), [G34](../bugs/log/bug-G34-catch-up-halts-leaders.md) and [G39](../bugs/log/bug-G39-close-events-exceed-frame.md).

**Decision.** One class, `ByteBudget`, with an instance for each kind of work. [The manual](../../docs/log.md#read-budgets) has its rules and the sizes. No message or file changes.

The options were compared by reasoning, and only the chosen one was built.

| option | why not |
|---|---|
| one budget for all reads | a restore would delay every job's input |
| the former `ResponseBudget`, one queue for all connections | a restore's 1,920 requests would precede every other worker's, and a paused worker would hold all of it |
| a fixed cap for each connection | a paused worker has a connection for each data loop, so eight caps of an eighth exhaust the budget. A fraction of the unused bytes shrinks instead |
| reserve only after the index lookup | the lookups and their results would be unbounded |
| keep the reservation while waiting for a larger one | reads that each hold a part would wait for each other |
| look up all partitions of a fetch, then cut | 4,096 lookups for each four batches of 1 MB. Groups of doubling size stop at the first one that does not fit |
| a limit for each follower | a follower has many leaders, so each leader divides one total among its peers. That alone was [not enough](../bugs/log/bug-smaller-follower-halts.md) |

A disk read may never return, so the end of a term or a session releases its reservations.

## Same mistake elsewhere

| where | was | test |
|---|---|---|
| `WaitingRequests`, `InputFetch` | 64 MiB and 20,000 requests for each shard; a fetch counted as empty | `QueueLimitTest` |
| `CoordinatorRequests` | 10,000 requests of any size | `QueueLimitTest` |
| `RelayedConnection` | 128 MiB for each connection | `ReadBudgetTest` |
| `FetchStreams` | 4,096 streams of up to 4,096 positions for each connection | `FetchStreamsTest` |
| `FetchPipeline` | six responses for each source and shard | `FetchPipelineTest` |
| `PendingFetch` | reserved the client's limit, and read a whole batch | `WireProtocolTest` |
| `Leader.hasCapacity` | each shard accepted one request beyond its share, so hundreds of shards on a slow disk had no total. The total counts only unsynced entries, since those of shards without a majority would refuse the healthy ones for good | `ReplicationChannelTest` |
| `LogClient` | repeated an append that closed its connection by its size. It now ends the attempt with that reason | `LogClientTest` |
| `MessageCodec` | did not compress a message above a frame. The limits of definitions, missing schema ids and checkpoints add up to 76 MiB, and a `LogAssignment` has all of them | `MessageCodecTest` |

## Costs

- A response with large batches has about 4 MiB, where it had one batch of every partition. Such a backlog takes more round trips.
- One shard's unsynced entries for one follower are limited to half of that peer's budget, and to 16 MiB as before. That is 16 MiB with three nodes of 512 MiB, and 10 MiB with 18 nodes of 2 GiB.

**Wrong guess.** An eighth of the heap for live entries equals the former 32 MiB for each of two peers. But the shares leave a part unused, so four shards had only 27 MiB in flight, and
`LogLinkFaultTest.followerWithAHungDiskReceivesABoundedTotal` failed at its lower bound. It is now a sixth.

## Measurements

Real processes on four shared cores, with log nodes of 512 MiB. Each job's rows were recounted.

| case | 0.6.0 | now |
|---|---|---|
| a job reads another's output, with 500,000 rows of one window in 192 partitions of one shard | 844 oversized responses in 60 s, no row | catches up |
| both followers of 450 shards are paused, and each shard is sent two batches of 1 MB | the leader halts with `OutOfDirectMemoryError` | no node halts |
| 512 partitions with one batch of 1 MB, read by a worker of 0.6.0 | not run | 4.8 s |
| a backlog of 150 partitions with four batches of 1 MB each | 6.0 s, 5.4 s; in the third run a log node refused connections | 4.5 s, 4.5 s, 4.6 s |
| a backlog of 4,096 partitions with four batches of 30 kB each, one run | 10.4 s | 9.3 s |

With responses capped at 1,500 bytes and two events, 60 seeds of the simulation had no wrong row. Four missed their deadline; the two that were traced were still reading.
An assignment above 64 MiB was tested only in the codec, so the heap that it needs is unknown.

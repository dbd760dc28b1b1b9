# Bridges on several threads and processes

## Problem

One thread copied a topic, and delivered 556,000 records/s. Killing an import stalled rows for 5.8 s although it had a standby: that compared end offsets only every 1.5 to 2.25 s,
and needed two equal samples.

## Decision

A **task** is the partitions with `p % N == I`. It has threads, which start and fail together. Every process runs all N tasks, and is the standby of those that are not its own.

One rule decides who runs a task: it starts once all writers of equal or higher priority have been silent for 0.7 to 0.9 s. The priority is N, and then whether the task is the process's own. So a returning process
takes its task back, and a larger set of processes takes over from a smaller one without a stop. Safety depends on neither the rule nor the timeout.

| direction | what makes a takeover safe |
|---|---|
| import | each append is conditional on the end offset, as before. To displace a running writer, a task appends one unconditional record that jobs skip |
| export | Kafka fences the same transactional id. The ids of another N are found in the position topic and fenced, until a marker follows with no such writer before it (`PositionTopic`) |

An export's threads share one producer and one transaction, under a read-write lock. So the default needs the same transactional id, topic and permissions as before.

## Options that were reasoned and rejected

| option | why not |
|---|---|
| a transactional id for each thread | the default would need new Kafka permissions, and the number of cores would become stored state |
| a position topic for each task | a change of N would have to find and merge the topics of every former N |
| a stored task count with a command to change it | it needs a stop, and the same fencing |
| each thread takes over by itself | two processes with three and four threads have overlapping ranges. Waiting until all partitions of a range are silent deadlocks, and taking over when any is silent livelocks |
| a consumer group assigns the tasks | its session timeout of at least 6 s is the takeover time, and it fences nothing |
| a standby reads the position topic with `read_committed` | a dead task's open transaction hides the heartbeats of all others |

## A wrong guess

The first version checked its position against the last row of each target partition, whichever task had written it. A review showed that another task's later row then hides the loss of this task's last position.
A task now searches for its own rows, behind up to 10,000 others.

## Measurements

`benchmarks/bridge-rate 1x1 1x2 1x4 2x4 --events 30000000`, once, at `ebd6f2d8`, on 32 cores without steal, with one broker and the data in memory:

| processes × threads | 1 × 1 | 1 × 2 | 1 × 4 | 2 × 4 |
|---|---|---|---|---|
| import, million records/s | 1.04 | 2.13 | 4.15 | 5.58 |
| export | 1.07 | 1.40 | 1.55 | 3.08 |

The takeovers took 1.26 and 1.56 s. An export's threads share one producer, so it scales with processes.

The changes below came later, and have not run on such a host. Their runs had three busy cores for the broker, the cluster and two threads. Each figure is one run.

### Memory

A process took 4 to 5 GiB, and a third of the import's CPU time was the kernel's, mostly for new pages.

| change | import: µs per record, MiB | export |
|---|---|---|
| none | 4.1, 4,000 | 5.2, 5,000 |
| a young generation of 192 MiB in G1, and fetches of 8 MiB instead of 50 | 1.4, 1,673 | 4.1, 3,336 |
| polls of 2,000 records instead of 20,000, which the import encodes at once | 1.2, 3,320 | 2.9, 4,202 |
| the parallel collector | 1.0, 549 | 2.4, 535 |

The first row ran under Flight Recorder. **Wrong guess:** the records in flight filled the heap. The live data was 40 MiB. G1 expanded the heap to 21 GiB, in pauses of up to 550 ms, which is near the takeover's timeout.
The parallel collector's full collections take 30 to 140 ms. They come about once a second while a backlog is copied.

### Takeover

The timeout takes 0.7 to 0.9 s. The rest was cold code and closed connections, above all in the search for the last records: 640 ms in an import, and 1,020 ms in an export.
A standby now runs that search three times when it starts to wait, and opens its connections. The search then took 110 and 610 ms, and the takeovers fell from 2.4 and 4.1 s to 1.5 and 2.6 s.
An export also waited about 200 ms for a consumer to close, and discarded its first fetch as following a new connection. With both removed, and four threads, the takeovers took 1.8 and 2.7 s on that host, so their gain is not shown.

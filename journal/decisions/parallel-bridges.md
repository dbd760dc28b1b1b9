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

`benchmarks/bridge-rate` has run only once. On two saturated cores that also ran the broker and the cluster, two threads copied 516,000 records/s in and 574,000 out, and the takeovers took 2.4 and 3.7 s.

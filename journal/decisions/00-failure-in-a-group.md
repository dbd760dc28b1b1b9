# How other engines bound a failure inside a group, and what we take

A keyed all-to-all edge ties every task to every other, so one crash invalidates the whole group's uncommitted work. No engine below
avoids that with a pipelined shuffle. What differs is how long the group stands still: detection, deployment, restore, replay.
The facts come from each project's documentation, source and papers. Only the Flink stalls were measured, on the card-velocity job at 100K events/s.

| engine | unit that restarts | how it limits the damage | cost |
|---|---|---|---|
| Spark Real-Time Mode | the gang-scheduled group | admits against free slots, all or nothing | replays a batch of up to 5 min; its Kafka sink is at-least-once |
| Flink | a pipelined region, which for a keyed job is all of it | task-local recovery, changelog backend | output waits for a checkpoint; 24 s stall by default and 9 s tuned, 7 s of it restore; slots are granted partially |
| Hazelcast Jet | the job | snapshots in peers' memory, cooperative tasklets | output waits for a snapshot |
| Kafka Streams | one task | the shuffle is a durable topic; optional standbys | a replicated write and a commit wait for each shuffle |
| MillWheel | a key range | commits each record with its id; fences stale writers | median latency rises from 3.6 to 33.7 ms for one stage |
| Clonos | one operator | logs all nondeterminism for a standby | rebuilds much of the runtime |
| RAMCloud (storage) | one server | scatters its data, so that many servers recover it | 35 GB in 1.6 s on 60 nodes |

## What we take

- From Spark: admission against free slots in one step, and a unique attempt id on everything that is stored.
- From Flink: credits per channel, a changelog in place of snapshots, keeping survivors' state, and pausing partitions that run ahead.
- From Jet: cooperative tasks on one thread per core, and combining counts before the shuffle.
- From Kafka Streams: state in the same log as the output, and copies that follow it.
- From MillWheel: a fence against stale writers.
- From RAMCloud: a lost worker's key groups go to many owners.
- From Clonos, the reverse lesson: instead of logging nondeterminism, have none. Rows are a function of the input log
  (epoch-is-a-watermark.md).

## What we leave

A durable shuffle would shrink the failure unit, but puts a replicated write and a commit on each of two hops. Approximate recovery loses data.
So the group still fails as a unit, and the work goes into making its restart cost about as much as a few epochs.

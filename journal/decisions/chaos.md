# Faults in real processes

## Problem

The simulation runs the production protocol code, but not Ratis, Netty, the file system, the JVM's start or a stock Kafka client. Their
behaviour under faults needs real processes. Such a test must not inject more than the cluster tolerates, or its failures mean nothing.

## Options

Only C was built; A and B were reasoned about.

| schedule | objection |
|---|---|
| A: faults at random times, on random nodes | sooner or later two replicas lose their data before one has caught up, which no quorum survives |
| B: one fault at a time | never reaches a failure during recovery, or the start of a cluster without a leader |
| C: rounds that begin on a healthy cluster. Any nodes may stop, and one replica of each role may lose data | the wait for health makes a fault cost 3 s on average |

The wait is also the liveness check: 60 s after a round, every replica and the job must have caught up. A sealed segment is damaged on one
replica only, because "healthy" does not cover damage that nobody has read yet.

## The long run

```sh
bin/gangway chaos --faults 300 --seed 2 --rate 4000 --epoch-interval-ms 50 --jvm-option=-XX:TieredStopAtLevel=1
```

It ran on the first version of the command, on 6 cores of a 32-core host whose load average was 55 to 70 from other work.

| measure | result |
|---|---|
| faults | 302 in 79 rounds, 907 s |
| verdict | `EXACT`; 3,469,819 of 3,469,819 acknowledged records confirmed in the log |
| longest stall, longest catch-up | 19.2 s (every node killed), 24.7 s |
| late records | 9,943, or 0.29% |

The times mostly measure JVMs that start on a starved host. They are not the engine's recovery times.

## What it found

An exact verdict says nothing about late records, so we grouped them by round. After 52 rounds, 3,540 were from the load's own first
seconds, and the other 4,858 from two rounds that killed every node. No other round had any.

The first guess was that the starved producers had become inactive. The segment files of the larger case showed something else: a
`PRODUCER_CLOSED` event for three of four producers, each 35 to 150 ms before that producer sent the rest of a 15 s backlog. A stock
client closes its connection when a request times out. If the cold leader has answered by then, the log sees a close with no request
outstanding, which is how a producer that has ended looks. The watermark forgot the producer and jumped to the clock.

| fix | consequence |
|---|---|
| ignore a close while the producer is protected by an outage | a producer that really ends then holds the watermark for `failover_timeout`, 45 s |
| the protection ends `producer_timeout` after a close, unless a batch follows (chosen) | such a producer delays results by 2 s, and only if it closes just after an outage |

`LiveWatermarkTest` has both cases.

## System tests

The admission race found that a worker halted when a canceled job's changelog was deleted just before its standby fetched from it. A test
now fails whenever a node exits by itself.

In 20 races of two 400-slot submissions, the refused command took 1.5 to 3.0 s (median 2.2 s), JVM start included. Both commands and
ten nodes shared 4 cores at a host load average of 100, so this does not show the time on a quiet host.

Maven and the tests' JVMs run with the first compiler tier and the serial collector. On 2 cores that cut the CPU time of the build
without the system tests from 778 s to 396 s (one run each, at different commits; only the second includes the simulation).

- Each test class has its own cluster of 3 to 8 processes. One cluster for all would save about 5 s per class, but the classes need
  different slots, heaps and disks, and a worker's exclusion would outlast the test that caused it.
- They call the verifier's recount in the test's JVM, on records from a stock consumer, which saves a JVM start and a quiet period per test.
- Where a test needs an on-time record, it stamps the event 2 s ahead. That costs 2 s, but holds on an overloaded host.
- The memory test first used the standard load and took 70 s. Ids of 240 bytes reach the limit with 300,000 events, in 44 s on the same busy host.
- From outside, a death between a worker's output and the commit cannot be arranged exactly. The test uses 5 ms epochs and pauses the
  coordinator first, so that uncommitted epochs are very likely.
- Waits are shorter than in the cases that the tests come from: an event 5 s ahead instead of 30 s, and a backlog of 100,000 records instead
  of 30 s. The long suspension is the age of the stored-data fixture.

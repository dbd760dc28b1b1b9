# The repeated check of the promises

## Problem

The first black-box check ran before the last fixes, on a host too busy to show two timing promises, and four test changes had been checked only by
their authors. This check used new seeds, and 16 cores of a shared 32-core host.

## Runs

`0e43964` became `a8afdb2` in a rebase, which added one unrelated change of `StallMonitor`.

| command | commit | load average | result |
|---|---|---|---|
| `chaos --faults 300 --seed 9101 --rate 1000 --epoch-interval-ms 50 --jvm-option=-XX:TieredStopAtLevel=1` | `88edd8e` | 30 to 280 | **failed** in round 71, after 269 faults: a coordinator never rejoined |
| the same | `72d3632` | 20 to 60 | 301 faults, `EXACT`, 519,069 of 519,069 records confirmed, longest stall 9.6 s, longest catch-up 11.3 s, 3.1% late |
| `simulation/run-seeds 10001 20000` | `0e43964` | 30 to 110 | all passed |
| `simulation/run-seeds 20001 22000` | `388977c` | not recorded | all passed |
| `promise-check`: `single-faults`, `producer-pause` (seed 9201), `multiple-faults`, `many-partitions` (9202), `commands`, `log-failover`, `stock-timeouts` (9203) | `0e43964` | 30 to 110 | no violation |
| `promise-check`: `sticky-1k`, `sticky-100k` (9204) | `72d3632` | 22 to 31 | no violation; see the latency below |
| 20 races of two 400-slot jobs for 600 slots, on 10 nodes | `72d3632` | 27 to 35 | always one complete job and one refusal, which took 0.67 to 1.45 s (median 0.95 s) |

A seed repeats the faults but not the leaders, so the second `chaos` run does not prove the fix; the regression test does. Its late records were not
traced. Each producer sent 42 events/s to each partition, so 12% of its gaps were over 50 ms, which is not an active producer.

| sticky partitioner, 12 partitions, beside the `chaos` run | events/s | P99 | late |
|---|---|---|---|
| `promise-check`: the first 12 s of a cold cluster | 1,000 | **967 ms** | 6.4% |
| the same | 100,000 | **2,146 ms** | 20.7% |
| `benchmarks/run --workers 3 --seconds 35 --warm-up 15`, load average 21 to 36 | 1,000 | 135 ms | 0 |
| the same, load average 36 to 58 | 100,000 | 210 ms | 0.63%, warm-up included |

Each is one run. The latency promise holds after the warm-up, and not in the first seconds.

## A coordinator that never rejoined

It was killed while the leader copied the log to it. Ratis checks its staging timeout only after a reply of the joining peer, or when its event queue has been
empty for an election timeout. A job commits every 50 ms, so the change never failed, and no later incarnation was admitted. The cluster ran on with two
of three coordinators. The earlier test of crashes during a rejoin stopped committing before it waited, which hid this.

The leader now steps down if an admission is 3 s old, its candidate no longer responds, and another candidate waits. That costs one coordinator
failover. Pausing the commits until Ratis notices, and retiring the leader's incarnation, were only reasoned about: the first depends on Ratis's internals,
and the second loses the majority. Without the fix, the new test times out after 60 s.

## Changed tests

| change | as strict as the promise? |
|---|---|
| `4fb6d23`, either disk of two is damaged | yes; it excludes only the loss of both copies |
| `a57e923`, larger producer buffers | yes; half of the producers keep the small buffer, and no check changed |
| `9eaa600`, a close after an outage | yes; the plain close is still checked, and both sides of the 2 s bound are. The 2 s are a deliberate exception to "a closed producer holds nothing" |
| the simulated producer's batches linger | **no**; it removed a promised case |

In the last case an active producer lost its activity to a delay that a log node had caused, and its next pause made its backlog late.
`LiveWatermarkTest.delayedBatchOfRegularProducerCostsNoActivity` reproduced that. Each fix keeps sparse producers active for longer, which costs latency.
The figure is the worst P99 lag of the watermark in 40 cases of `TrafficModel`:

| a gap of 50 to 200 ms before a fresh batch | lag, ms |
|---|---|
| costs a second of credit (before) | 192 |
| is free if it is regular without the batch's age | 240 |
| is free if the event times are regular | 206 |
| cannot end the activity if it is regular without the batch's age | 205, and `modelledSteadyTrafficLeavesLatencyBudget` fails |
| cannot end the activity if the event times are regular (chosen) | 195 |

Now 30% of the simulated producers send fresh batches again, but without disorder. What remains: a producer that sends single records almost 50 ms apart,
with disorder, can still lose its activity to such a delay. That was closed later; see [active-producers.md](../decisions/active-producers.md).

# The check after the speed work

A third check, by a model that had not written the code, read the changes since 0.1.0 and repeated the runs with new seeds. It had 16 shared cores, at a load average
of 20 to 80, so it says nothing about latency.

## A watermark that was held for too long

Seed 887 failed its liveness check on `b4b59a6`, and passed on the commits around it, whose random draws differ. A producer ended within 40 ms of a move of the input's
leaders, so no leader recorded its close, and it held the watermark. That is allowed for `failover_timeout`, 45 s. But the leaders moved again after 18 s and after 48 s, as
shards returned to their preferred nodes, and each move restarted the timeout. Leaders that move at least every 45 s would have stopped the results for ever.

| option | result |
|---|---|
| an outage suspends the timeout (chosen) | on `b4b59a6` with this change, the seed's watermark moves 45.5 s after the producer's end. It is the promise as written: no progress while the log is available |
| only a long outage restarts it | only reasoned about. It would cover a producer that waits 30 s for each of two silent leaders in turn, but a node that keeps failing would still stop the results |
| the old leader hands over its closed connections | only reasoned about. It covers planned moves alone, and a producer can still end just after one |

The watermark decides which records are late, so a job of 0.1.0 keeps the old rule below the watermark that it had committed.

## Reading

| subject | finding |
|---|---|
| recycled segment files | A read was checked against the segment's deletion, but the file can be reused before that completes. It needed a slow read, a slow deletion, and a new batch with the same offset and size at the same position. The read now fails from the start of the deletion; no test reproduces it |
| one entry per produce request | a request has at most 16 MiB and an entry 62 MiB; a repeated partition starts another entry |
| evicted producers | After 15 producers had written to 4,096 partitions, an idle kcat producer got a fatal error from 0.1.0. Now all 40,000 of its records are stored once |
| `SegmentDirectorySync` | Ratis waits for the hook before it advances its flush index, except when it closes a segment. A segment that is created, filled and closed without one flush is therefore synced only with the next entry. That needs two terms in one pass of the write queue. **This finding was wrong**; see [below](#two-findings-that-were-no-faults) |
| standby copies, shuffle cells, memory account, exclusions | none. `KeyGroupReplica.undoTo` refuses a copy that has freed what a lagging owner had not emitted |
| `StandbyCopiesTest`'s new bounds | The ratios are 1.28 and 1.06. The lower bound and the one for short memory are as strict as before. The upper bound of 1.8 was loose, and is now 1.4 |

## Compatibility with 0.1.0

The same commands ran against both releases. The names and types of all JSON fields of the commands and the HTTP API, the metrics and their labels, the help of ten commands and the output of `job run` are
equal. Of the exception rows only the `detail` of `late` differs, as the changelog says. The stored records only gained fields. 0.1.0 refuses an upgraded directory and changes no file in it.

## Runs

| command | commit | result |
|---|---|---|
| `promise-check`, the nine earlier scenarios, seed 9301 | `4be8b6d`, before the fix | no violation |
| `promise-check upgrade`, seeds 9302 (JSON, integer ids), 9323 and 9311 (Avro, binary and string ids) | `6f55821`, `bbba524` | no violation |
| `promise-check large-group`, seed 9302 | `6f55821` | no violation |
| `chaos --faults 80 --seed 9310 --rate 10000` | `bbba524` | 81 faults, `EXACT`, 2,020,090 of 2,020,090 records confirmed, longest catch-up 14 s, 0.09% late |
| `benchmarks/run`, 150,000 events/s for 200 s with 75 s of topic retention, so that files are recycled; five faults, one of them a kill of two log nodes | `bbba524` | `EXACT` for 30 million events. A first try with 25 s of retention has no verdict: the recount fell further behind than that |
| `simulation/run-seeds`, 40001 to 40400 and 41001 to 42500 | `6f55821` and shortly after | all passed |
| `simulation/check-mutations 300` | shortly after `6f55821` | all five detected |
| `simulation/run-seeds 43001 45500` | `86e2d0b` | all passed |
| `promise-check`: `large-group`, `multiple-faults`, `stock-timeouts`, `log-failover` (seed 9312), and the other six default scenarios (9314) | `9bdb57a`, `87d274b` | no violation |
| `promise-check 150-workers`, seed 9313, on all 32 cores: 14,000 events/s and five faults | `87d274b` | no violation in 1.36 million records and 2.46 million rows. 0.9% of the scheduled records were late because their producer had not yet been active |

## Two findings that were no faults

**A segment without a flush.** Ratis 3.3.0 does advance its flush index without the hook when it closes a segment. But `shouldFlush` is true after a write whenever the next
queued task is not another write, so the last entry of every segment has been flushed, with the hook, before the close runs. The reading had missed that condition.
`RatisFlushHookTest` blocks the real log's writer, queues entries of three further terms, and finds a directory sync before each segment's first acknowledgement.
It passed on unchanged code, and stays as a guard for an upgrade of Ratis.

**30 s until the recovery from a log leader's kill** (`log-failover`, seed 1637). The guess was a producer's request timeout, but that scenario's is 1 s. The run's node logs and segment files showed:

| seconds after the signal's command began | event |
|---|---|
| 0.3 | the shards have new leaders |
| 3 to 14 | the tool's `cluster start-node` starts the node |
| 20 | its replicas have recovered |
| 30 | the tool's `cluster status` and `job status` have shown that |

In those 30 s, the longest gap between commits in the output shards was 349 ms, and between appends in the input shards 836 ms. The three status commands that followed took 24 s, so the host was
presumably overloaded; its load was not recorded. The same fault took 7 s in two later runs. The tool now prints what clients saw beside the time of its own commands, and checks that no producer waits for a timeout after a kill.

# The check of `5d37a41`

A fourth check, by a model that had written none of the code, read the changes since `9242e2b` and repeated the runs with new seeds. It found no wrong row and no lost record, and changed no code.

## Runs

Up to five clusters and the simulation shared one 32-core host, at a load average of up to 127. Each figure is one run.

| command | seed | result |
|---|---|---|
| `promise-check`: `single-faults`, `producer-pause`, `sticky-1k` | 9401 | no violation |
| `promise-check`: `multiple-faults`, `many-partitions`, `commands` | 9402 | no violation; the refusal took 725 ms |
| `promise-check`: `upgrade` from `9242e2b`, `log-failover`, `stock-timeouts` | 9403 | no violation |
| `promise-check`: `large-group`, `sticky-100k` | 9404 | no violation |
| `promise-check 150-workers`, alone on the host | 9405 | no violation in 1.26 million records and 2.44 million rows. The stall was 0.3 s after a worker's kill, and 3.1 s when a worker, a log node and a coordinator lost their disks together. 1.0% of the scheduled records were late because their producer was not yet active |
| `chaos --faults 60` | 9410 | 62 faults, `EXACT`, 730,127 of 730,127 records confirmed, longest stall 17.3 s, longest catch-up 18.2 s, 0.16% late |
| `simulation/run-seeds`, on 8 cores | 70001 to 72000 | all passed: 34,839 faults, 3,352 restarts, 13.6 million records |

The first four rows made 105 million checks. In them, no scheduled record of an active producer was late, except behind a newer event time of the same producer, which the guarantees exclude.
That was most frequent in `upgrade`, with 1.8% of the scheduled records.

The sticky scenarios measure the first 12 s of a cold cluster, here at a load average of 40 to 60. The worse topic's P99 was 194 ms at 1,000 events/s, with 0.12% late, and **313 ms** at 100,000 events/s, with 3.9% late.
So a cold cluster can still miss the latency promise.

## Reading

| subject | finding |
|---|---|
| late events in their own log | None. An undo adds -1 at the event's own slide, so both sums expire together. Each sum holds a reference, so its record outlives the late log's entry. A -1 whose +1 was already released lies below every window that can still be reached |
| `FetchedInput` | None. A slice ends at its last batch's append time, and the reader skips the log events up to its clock, so each is observed once and at the same position. A barrier waits for the last slice, and `close` releases the pending responses |
| the warm-up thread | None. It has its own members, memory accounts and in-memory network. All mutable scratch is thread-local and looked up on that thread; it shares only the buffer allocator and the heap. Its errors end its own loop, and a task for that stopped loop is dropped. A worker that never gets a job keeps the idle thread |
| membership | None. The wait for a redirect report is not renewed while nodes stay missing, so it delays a loss by 2 s at most. The shorter grace period trades slack for time: a live host that needs over 1.2 s more than all others to find a new leader causes a restart |
| promises | Each promise of the brief has a row in the guarantees, and each test named there exists. Rows were added for `job run`, the warm-up, a pause of all workers and a hot key's late events |

## The changed test

`3a0d2ef` gives kcat `-E` in `LogFailoverTest`. The test was wrong, not the system. In the failed run's client log, librdkafka's last attempt to reach the second node was refused while that node was down. It then made
none for 4.7 s, and reported `4/4 brokers are down` in the millisecond in which the third node was killed, before it tried the second again. No broker can prevent that.

The test is as strict as before. `-E` ignores only non-fatal errors; kcat must still deliver every committed row after each kill, and its offsets must equal the topic's, with no repeat. It must now also be running.

## Tests that still depend on timing

These were found by reading, and none was seen to fail.

| test | fails if |
|---|---|
| `RetentionTest.memoryAndDiskLevelOff` | the first two samples of `state_bytes` come much later in their period than the last. State expires within 2 s, and each sample waits for a JVM's start |
| `RecordClassesTest.emptyPartitionsDelayNoRowBeforeOrAfterARestart` | the killed worker still exists when `cluster start-node` looks for it: `killNode` does not wait for the exit |
| tests that use `Event.getUpcomingTimeMs` and expect exact rows, and `pausedReaderMakesNoRecordLate` | a new producer needs over 2 s for its first acknowledgement |
| tests that expect an unchanged `attempt`, such as `LogFailoverTest` | the host stalls a worker for longer than its silence timeout, 0.6 to 3 s |

# The check of `9dcc498`

A fifth check, by a model that had written none of the code, used new seeds and four new scenarios. It found no wrong row and no lost record, and changed no production code.
The module `simulation` had not compiled since `3956bac`; `fc9c1d5` repairs its two callers of the removed method.

## Runs

Up to six clusters and the simulations shared one 32-core host, at a load average of up to 113. Each figure is one run.

| command | seeds | result |
|---|---|---|
| `promise-check`: the ten earlier default scenarios, and `upgrade` from `37d1fa5` | 9501 to 9504 | no violation; the refusal took 1,754 ms |
| `promise-check`: `multiple-faults`, `upgrade` | 9514, 9515 | no violation |
| `promise-check output-failover` | 9506, 9508, 9512 | no violation in 36 faults |
| `promise-check one-log-node` | 9506, 9513 | no violation in 16 faults |
| `promise-check`: `sparse-30k`, `sparse-80k` | see below | no violation; each replay gave the same rows |
| `promise-check 150-workers`, the only cluster | 9505 | no violation. Rows stopped for 0.4 s after a worker's kill, and for 2.8 s when a worker, a log node and a coordinator lost their disks. 1.9% late |
| `chaos --faults 60` | 9510 | 61 faults, `EXACT`, 809,501 of 809,501 records confirmed, longest stall 19.4 s, longest catch-up 21.6 s, 0.02% late |
| `simulation/run-seeds` | 90001 to 93000 | all passed: 53,037 faults, 5,227 restarts, 21.9 million records |
| `LogFaultSimulationTest` | 95000 to 95499 | all passed |
| `simulation/check-mutations 300` | 1 to 300 | all five detected, by 9, 118, 4, 5 and 18 seeds |

Except with seeds 9501 to 9505 and 9511, `committed_watermark` was sampled every 50 ms instead of every 3 s, and each row had to be visible at every later sample.
Up to 4.3% of the scheduled records were late behind a newer event time of their own producer, which the guarantees exclude. Seeds 9512 to 9515 also recorded when the
two regular producers had late records: only at their start, before the first fault.

| sticky partitioner, first 12 s of a cold cluster | 1,000 events/s | 100,000 events/s |
|---|---|---|
| alone on the host, seed 9511 | P99 **262 ms**, 0.56% late | P99 176 ms, 7 records late |
| while five clusters and two builds started, seeds 9501 and 9504 | P99 **1,209 ms**, 23% late | P99 **7,489 ms**, **all late or expired** |

## Sparse producers

Four producers chose among 150 partitions at random, through two producer pauses of 1 s, a kill and a pause of a log leader, and a worker's kill.

| events/s, seed | other load | late | when, for the three regular producers |
|---|---|---|---|
| 30,000, 9507 | up to three clusters, the simulation | **6.9%** | not recorded |
| 30,000, 9509 | two clusters | **4.7%** | 35,000 at the start; **7,200 after each producer pause**, nearly its whole backlog; 5,200 after the leader's pause |
| 30,000, 9509, the tool on ZGC | no cluster | 0.31% | 3,300 at the start; none after a producer pause or a kill; 566 from 3 s after the leader's pause, when each producer had several gaps of over 30 ms a second |
| 30,000, 9516 | no cluster | 0.86% | 8,000 at the start; 338 at about the end of the second producer pause, not traced; none in a fault |
| 80,000, 9507 | two clusters | 0.83% | not recorded |
| 80,000, 9516 | no cluster | 0.55% | 6,400 at the start; none later |

The third run repeated the second to record the gaps. Frequent gaps of over 30 ms end the sparse flag, and a sparse producer has no surplus credit, so its next idle gap ends its activity.
That presumably explains the second run, whose gaps were not recorded. The contract allows it, since such a producer has gaps of over 50 ms; the guarantees now state it.

## Other findings

- A deposed leader may report a stale end offset for 2 s. Four `ListOffsets` requests that were sent to a paused leader all got `NOT_LEADER_OR_FOLLOWER` when it resumed.
  A leader that is cut off was not tried; by reading, it answers. The guarantees now state that too.
- `RetentionTest.memoryAndDiskLevelOff` now requires `state_bytes` of 0 within three retentions, instead of a ratio of two samples. By reading, that is at least as strict.

Not checked: network faults and power loss outside the simulation, several hosts, 2M events/s, and the latency of a warm cluster.

# The promise check after the redesign

## Problem

`tools/promise-check` had not run since rows became visible without an epoch's commit, and had no scenario for `replicas: 2`. `ChaosTest` had failed once on
an overloaded host, and its output was lost. A checker that wrote none of the engine ran both on one shared 32-core host, at load averages of 22 to 137.
The tool asks for six idle cores per cluster, and did not get them.

## Runs

| build | code |
|---|---|
| A | `cb20c845` |
| B | main of about ten minutes later, with the coordinator fix below |
| C | `489ecf2e`, with that fix |

In every run with load, no acknowledged record was lost, no visible row changed or repeated, and the count rows equalled the recount with the reported watermarks.
Every run with a late record differs from the plain recount. Producer 0 is the one that also sends event times that are ahead.

| scenario | build, seed | faults | unexplained late records: producer 0, others | other violations |
|---|---|---|---|---|
| `commands` | A, 1 | | | a leader without a majority |
| `commands` | B, 1 | | | none: **passed** |
| `log-failover` | A, 1 | 3 | 196, 0 | |
| `log-failover` | B, 2; C, 1 | 3 each | none: **passed** | |
| `stock-timeouts` | B, 1 | 3 | none: **passed** | |
| `producer-pause` | A, 1 | | 527, 0 | |
| `single-faults` | A, 1 | 12 | 37, 0 | |
| `multiple-faults` | A, 1 | 8 | 10,830, 0 | |
| `output-failover` | A, 1 | 12 | 424, 0 | |
| `two-copies` | A, 1 | 6 | 711, 0 | |
| `one-log-node` | B, 1; twice | 8 each | 15,551 and 630, 0 | |
| `large-group` | B, 2 | 8 | 295, 0 | 4 of `missing_key`: the check's error |
| `many-partitions` | B, 2 | 3 | 3,965, 0 | 8 of the same |
| `many-partitions` | C, 2 | 3 | 98, 0 | |
| `upgrade` from 0.2.0 | A, 1 | 5 | 2,314, 1,397 in the first 4 s of 0.2.0 | 1,273 classes: the check was outdated |
| `upgrade` from 0.2.0 | B, 1 | 5 | 1,484, 0 | |
| `sparse-30k` | C, 1 | 3 | 1,374, 1,401 | a restart during a log failover, which was a planned move after the previous fault. The replay gave the same rows |
| `sticky-1k` | B, 1; C, 1 | 0 | 3,025 and 108 in all | |
| `sticky-100k` | C, 1 | 0 | 10,229 in all | |

`sparse-80k`, `150-workers` and an upgrade from 0.1.0 did not run.

With two copies, the longest gap between any rows was 314 ms when all workers of one copy and then a worker of the other were killed. The tool does not record
whether that last worker ran tasks at the moment of its kill; it did when the fault began.

## Findings

**A coordinator stayed leader without a majority.** After both followers were killed, status still named it as active. The restarted followers tried to join it for 40 s, until
the scenario stopped the cluster. Ratis checks a leader's majority only when its event queue has been empty for an election timeout of 600 ms, and the leader proposes more often.
The leader now steps down after 2 s without a commit and without a majority. Its test times out after 60 s without the fix. The first guess, an interrupted admission, was wrong.

**An event time that is ahead ends a producer's hold.** The watermark follows the producer's newest event time, so the rest of its backlog is late. `489ecf2e` ignores a time after the append time.
A time that is ahead by less than the backlog's age still has this effect. `multiple-faults` and `one-log-node`, where it was largest, were not repeated on that commit.
The runs do not separate this cause from delays of the client on the busy host.

**The sticky and sparse scenarios have late records outside any fault.** Their producers are not steady, and `max_out_of_orderness` is 50 and 96 ms. Starved client threads would
explain them, but the tool does not record those, so this is not shown. They need a run on an idle host.

## Corrections of the check

- Input from before an upgrade may have its release's class for a missing key, and its release's late records.
- Of two equal copies, the check took the lower partition's as canonical whenever the reported watermarks allowed it. In all six pairs, that copy had arrived 139 to 592 ms after its event time,
  and the other, timely one had the `missing_key` row. The check now uses that row.

## Chaos

`chaos --faults=20 --rate=1000 --epoch-interval-ms=50 --max-out-of-orderness-ms=250 --jvm-option=-XX:TieredStopAtLevel=1` ran 12 times on build A.

| seeds | verdict |
|---|---|
| 1 (six times), 2, 3, 5, 7 | `EXACT` |
| 4 | `LATE_UNEXPLAINED`: 1 record, ready 13 ms before a 242 ms pause of the load's process, and appended at its end |
| 6 | `LATE_UNEXPLAINED`: 12 records. The three printed ones were created in a 310 ms pause of that process before the first fault, and appended 21 to 26 ms after they were ready |

No log node had a fault at those times. The verifier allows a record 10 ms from the application to the log, which a starved host exceeds. That is the likely cause of the lost failure, but seed 1
did not repeat it. Neither the test nor the verifier was changed.

## The tests of each promise in this release

"Simulation" is `ClusterSimulationTest`, and "chaos" is `ChaosTest`.

### Results

| promise | tests |
|---|---|
| Visible rows never change, and offsets have no gaps, at either isolation level | simulation; `JobShardTest`; `WorkerFaultTest.uncommittedOutputIsDiscardedAndSurvivorsUndoItsIds`; promise check |
| A row is shown only when a majority has synced it, and a replay neither repeats nor skips it | `JobShardTest`; `RowCutterTest`; simulation |
| After any fault, counts equal a recount of the input | simulation; chaos; `ContractPropertiesTest`; promise check |
| An id is emitted once within `retention`, as its canonical copy, byte for byte | the same |
| Each count row is emitted once, in one partition and in window order per key | the same |
| A count row follows its watermark | promise check |
| Every row up to `committed_watermark` is visible | simulation; `JobLifecycleTest` of the coordinator; promise check |
| Each record gets the first class that applies, and each exception is emitted once | `SourceOperatorTest`; `RecordClassesTest`; promise check |
| Rows do not depend on speed, replays or parallelism | `ReplayPropertyTest`; `ReplayAfterRetentionTest`; `FetchedInputTest`; `JobLifecycleTest` of the system tests; promise check |
| Groups of more than 16 members, which shuffle through relays, give the same rows | `ShuffleTest`; simulation; promise check |
| A standby copy that takes over gives the same rows | simulation; `KeyGroupReplicaTest`; promise check |
| With `replicas: 2`, the log stores each row once, and a failed worker delays none | `TwoCopiesTest` of the simulation and of the system tests; `PartitionWriterTest`; `CopySchedulingTest`; simulation; promise check, for the rows |
| A worker's warm-up changes no row | chaos and promise check, on a host with at least 4 cores |
| A backfill closes every window and finishes | `JobLifecycleTest` of the system tests; simulation |
| The first rows after `start_from`, an added stage or a rollback are complete, or status says which are not | `CompleteRowsTest` |
| A schema that would misread records is refused, and an appended field loses or repeats no record | `SchemaChangeTest` |
| `topic produce`, `topic consume` and `job run` keep a value or refuse it | `ValueCodecTest`; `RunCommandTest` |
| `job run` gives the same rows for a file in any order | `RunCommandTest` |
| In JSON, `42` equals `"42"`, and a time is a number or ISO 8601 | `JsonFormatTest` |
| Keys are compared in full | `IdSetTest.idsWithEqualHashesAreDistinct`; `KeyTest`; promise check |
| A window key appears only in result rows | `RecordClassesTest.cardIdAppearsOnlyInResultRows` |

### Time

| promise | tests |
|---|---|
| The watermark never decreases, and stays `max_out_of_orderness` behind the log's clock | `SteadyProducerTest`; `ReplayPropertyTest`; promise check |
| An idle partition, a slow reader or a producer's fast clock changes no result | `RecordClassesTest`; `WorkerFaultTest.pausedReaderMakesNoRecordLate` |
| A steady producer's pause of up to `producer_timeout` makes nothing late | simulation; `SteadyProducerTest`; `ProducerSlowdownTest`; promise check |
| A fault of the log makes no record of a stock producer late, at any rate and with any partitioner, but for the exceptions below | simulation; `FaultHoldTest`; `FaultEventsTest`; `tools/fault-matrix` |
| Every hold ends, however often leaders change | `FaultHoldTest`; simulation |
| A job without `source.event_time` has no late record, and waits for no retry | `SourceOperatorTest` |
| Input of earlier releases replays with the classes that it had | `LegacyWatermarkTest`; `ReplayPropertyTest`; `StoredDataTest` |
| Append time lies between sending and acknowledgement, and never decreases | `ClockAndEventsTest`; promise check |
| One log node's wrong clock does not move the log's clock | simulation; `ClockAndEventsTest.ignoresOneWrongClockEvenWithAnotherNodeDown` |
| P99 latency is under 250 ms without failures | no test: [benchmarks](../../benchmarks) measure it. For the sticky partitioner, `SteadyProducerTest` bounds the watermark's share in a model, and the promise check [measures it](final-check.md). A cold cluster can miss the promise in its first seconds |
| Results catch up within 60 s | promise check, at a low rate; benchmarks. The simulation checks only that they catch up |

### The log

| promise | tests |
|---|---|
| An acknowledged record is synced on a majority, and survives faults | simulation; `LogFaultSimulationTest`; `RecoveryTest.acknowledgesOnlyAfterMajorityHasSynced`. No test cuts the power of a real disk |
| An idempotent producer's retry is appended once | `ProducerTest`; promise check |
| An evicted idempotent producer continues without an error | `ProducerTest.acceptsNextBatchOfExpiredProducerAfterRestart` |
| The stale bytes of a reused segment file are never read as entries | `RetentionTest.staleBytesOfRecycledFileAreNoEntriesAfterPowerLoss`; simulation |
| Coordinators on old metadata wait and change nothing; no id is reused, and no shard is deleted without a decision | `MetadataRollbackTest`; simulation |
| A node of another cluster or of a copy changes nothing; an empty node does not lock out an intact one | `ForeignNodeTest`; `ColdCopyTest`; simulation |
| A running job continues exactly from an old metadata backup, and computes lost state again from its input | `MetadataRollbackTest`; `ShardLossTest`; `BackupTest` |
| Lost records stop their shard until they return or the operator consents; no job then skips the refilled offsets | `ShardLossTest`; simulation |
| A replica with an old or empty disk catches up before it votes | `RecoveryTest.oldDiskDoesNotVote`; `RatisMetadataLogTest`; simulation; promise check |
| Coordinators repair a damaged log from each other, or wait; empty and foreign directories replace nothing | `DamagedReplicasTest`; `ClusterIdentityTest`; `LogUnionTest` |
| A delayed Raft append overwrites no acknowledged entry | `RaftRequestFilterTest` |
| A metadata backup restores the coordinators; a cold copy runs beside the original; coordinators can be moved and added | `BackupTest`; `ClusterIdentityTest` |
| A coordinator that dies while it rejoins can rejoin under load | `RatisMetadataLogTest.replicaThatEndsDuringItsAdmissionRejoinsUnderLoad`; chaos |
| The coordinators recover after the loss of both followers | `RatisMetadataLogTest.leaderThatLosesItsMajorityUnderLoadStepsDownSoThatTheGroupRecovers`; promise check |
| Damaged data is repaired and never served; a lost replica is rebuilt | `DamageTest`; `LogDamageSimulationTest`; `RecoveryTest`; `LogFuzzTest`; `ShardSupervisionTest`; simulation |
| A failover makes no valid offset out of range, and a consumer neither skips nor repeats a row | `JobShardTest.deposedLeaderNeverReportsOffsetOutOfRange`; `LogFailoverTest`; promise check |
| Only a topic's own retention deletes its records, and never what a job needs | `TopicRetentionTest`; `RetentionTest` of the log and of the system tests |
| An expired or deleted record is unreadable within 10 s, and [leaves the disks](../../docs/retention.md) | `TopicRetentionTest`; `RetentionTest` of the system tests |
| A full disk refuses the topic that fills it, while other topics and jobs continue | `DiskSpaceTest`; `RetentionTest` of the system tests |
| A step of the clocks of running nodes deletes no record, and moves the log's clock only if it lasts and the producers share it | simulation; `ClockStepTest` |
| A bridge copies each record once, and its outage makes nothing late | `BridgeTest`; `BridgeProgressTest` |
| Only the job writes its output; unsupported requests get a Kafka error | `RecordClassesTest.unsupportedRequestsGetAKafkaError`; `JavaClientTest` |
| All five compression settings work | `KcatTest`; `CompressedInputTest`; promise check |
| Garbage input harms no other connection | `WireProtocolTest`; `LogFuzzTest`; `ShuffleTest`; `NettyRuntimeTest` |
| An unknown stored format is refused before any write | `StoredDataTest` |
| A job of release 0.1.0 or 0.2.0 continues exactly, also if the cluster was killed under load | `StoredDataTest`; `CheckpointUpgradeTest`; promise check |
| With TLS, a certificate permits only its roles, topics and groups | `AuthorizationTest`; `CertificateReaderTest`; `MutualTlsTest`; `CoordinatorTlsTest`; `TlsTest` |

### Jobs and commands

| promise | tests |
|---|---|
| A job is never partly started, and a refusal leaves nothing behind | `SlotsTest`; `AdmissionTest`; simulation |
| A refusal takes under 2 s | `AdmissionTest`; promise check |
| A failure restarts only the jobs that had a task on the failed worker, unless a minimum needs other slots | `SlotReassignmentTest` |
| A job shrinks, waits without slots, and grows back | `SlotsTest`; `WorkerFailureTest`; promise check |
| A log or coordinator failover restarts no group | simulation; `CoordinatorFailoverTest`; promise check |
| A pause of all workers moves no coordinator leadership | `CoordinatorFailoverTest.pauseOfAllWorkersMovesNoLeadership` |
| A failed host causes one restart; work leaves a slow node, and an exclusion stops no job | `HostFailureTest`; `SlowNodeTest`; `RecoveryStallTest` |
| After a drain, stopping the node restarts no job and keeps every quorum | `WorkerFaultTest.drainedWorkerStopsWithoutARestart`; `ShardSupervisionTest.drainIsSafeOnlyWhileTheOtherReplicasAreAMajority`; `ReplicaMoveTest.drainWaitsForAFollowerThatAnswersButLags` |
| A replaced replica is deleted only after its replacement is complete, and a move survives the loss of one disk at every step | `ReplicaMoveTest`; simulation |
| With log nodes in three zones, every shard survives the loss of one | `ReplicaMoveTest.shardsThatPredateTheZonesSurviveTheLossOfAnyZone` |
| A restart during a rebuild does not wait for the copy, and retention never restarts a rebuild | `ReplicaRebuildTest` |
| Jobs resume after the whole cluster has stopped | simulation; chaos; `StoredDataTest`; promise check |
| Suspend, resume and update emit nothing twice | `JobLifecycleTest` of the system tests; simulation |
| State above the memory limit ends in a resumable failure | `MemoryLimitTest` |
| Backpressure bounds memory and blocks no other channel | `ShuffleTest`; `OperatorLimitsTest.hotKeyIsRoutedOncePerStep` |
| Aggregates, conditions, composite keys and included fields are exact through any undo and restore | `ContractPropertiesTest`; `RuleRecountTest`; the simulation |
| The late events of a hot key take memory per slide, not per event, unless their values for an aggregate differ | `WindowKeyGroupTest.lateEventsOfAHotKeyTakeMemoryPerSlideAndNotPerEvent` |
| Exit codes and status fields | `GangwayMainTest`; `LocalClusterTest`; promise check |

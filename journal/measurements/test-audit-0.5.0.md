# Audit of changed tests and promises

A model that had written none of these changes read each one, and asked: is the replacement as strict, and does it hide a fault? A verdict rests on reading unless it names a run.

## Tests changed since 0.4.0

| test | verdict | action |
|---|---|---|
| `JobDiskSpaceTest` | **hid a fault.** After a failure, its backlog became live input with small appends | restored with 1, 2, 4 and 8 MiB and a check of the reserve. Three failed, and [F88](../bugs/job-updates/bug-F88-backfill-fills-disk.md) is now fixed |
| `KafkaEndpointFaultTest`, delayed requests | **weaker.** The client now closes within 300 ms; before, it never closed. The change was [needed](../bugs/kafka-clients/bug-second-client-deletion-fails.md), but a later close deletes the recreated topic, and the README did not say so | an expected failure, and a known issue |
| `ProducerMonitorTest` | **weaker.** Protection after 3 MB instead of 200 KB | the former assertion is an expected failure |
| `OutputCheck.checkRecount` | **too weak since F40's fix.** It still skipped up to 1 s of rows if partitions switched at different times | it requires one switch time, and recounts every row |
| `MetadataRollbackTest`, for F9 | **weaker than the reproduction**, which can no longer run since its command is refused. It lacked the longer retention, the added stage and the recount | added; they pass |
| `TopicRetentionTest` | its workload changed together with the fix | the former workload is a test again, and passes |
| `MetadataRollbackTest`, others | as strict. An output topic left the list of losses because its schema is now restored, which is asserted. The absent node is named, and the report checked | |
| `MetadataStateMachineTest` | as strict: its job now has the topics that it refers to | |
| `ClusterSimulation` | stricter: no excuse for a restarted fill, and data loss in continued backfills too | |
| evictions in `TopicCommandsTest` and `GroupMembershipsTest` | stricter. They required the loss of confirmed data; now a refusal, with the oldest entry kept | |
| `WorkThrottle` | a fault of the model, which refused work and never woke the task. The production limiter refuses nothing | |
| `ProducerTest.findsOffsetByTimeInSealedSegments` | as strict: 49 instead of 50 is the new contract of `ResolveOffsets` (F47), which only workers send | |
| `ProducerTest`, gaps; `UnknownProducersTest` | as strict: both the retriable and the final error are asserted. `SequenceGapsTest` replaces the deleted class | |
| `verify` with `start_from` | stricter. It copied the engine's read-back, and so agreed with F45. It now recounts all input | |
| `LogRestartMemoryTest`, small batches | removed because it passed without the fix. `LargePositionTest` checks the mechanism, but no test limits a real heap | |
| `RunCommandTest`, `a = b` over `12.5` and `12.50` | as strict: the ambiguous case asserts a refusal, and `a - b = 0` keeps the numeric one | |
| `DiskSpaceTest`, output that another job reads | as strict, judged by another model. Its setup repeats an append after `RETRY`, as a worker does, since `AppendLimiter` paces it. It writes the same bytes, each append must still succeed, within 10 retries, and the assertion is unchanged. Other users of `OutputAppender` get no retry | |
| `JobLifecycleTest`, `InMemoryConsensus`, `AvroTranscoderTest`, `FaultHoldTest`, `RandomCommandsTest` and the other fixtures | as strict or stricter | |

## Tests made less strict in 0.3.0 and 0.4.0

| test | verdict |
|---|---|
| the simulation's excuse for a fill's gap | **hid a fault**, F38. It is fixed, and the check restored |
| its excuse for a wait for a powered-off host | **hid a fault**, K5. It excuses only records that waited beyond `failover_timeout`, and stays while `KnownLateRecordsTest` expects that failure |
| `ChaosTest` at 250 ms instead of 50 | **hid a fault**, K6. At 50 ms it would fail by the host's load, so `tools/known-issues/run` has that check |
| `SlowNodeTest` and `RecoveryStallTest` at 12.5 to 13 s | **hid a cost**, [K42](../bugs/workers/bug-K35-K42-slow-nodes.md). The former limit of `RecoveryStallTest` is an expected failure again |
| `RecoveryPolicyTest` consents if a majority is empty | hides no loss. It accepts the outage of [K33](../bugs/log/bug-K33-two-restarts-need-the-third.md), which is unavoidable |
| `WorkerFailureTest`, second slow worker | the rule was removed on purpose. Its successor, a quarter of the workers at most, has a test with an exact count |
| `SteadyProducerTest` needs four gaps | follows the fix of a wrong answer: a producer stays protected for longer |
| `LATE_EXPLAINED` in three system tests | stricter than the former `EXACT`, which allowed any late record. `slow_retry` excuses too much (K11) |
| client stalls count as `sent_late` | sound, since each stall is measured and must overlap the record. Those records are K11 |
| the two models of `b48400b5` | sound: a power loss cannot take back a delivered close, and files must return to the node's own disk |
| the promise check accepts an earlier release's late records | sound: only for input from before the upgrade, whose classes must not change |
| `ProtocolChecker` during a switch or fill | weaker, with no fault found. A group then has the tasks of two definitions, so the count is no multiple of one. All members must still prepare before any starts |

## Promises weakened after a failing run

| promise | now |
|---|---|
| a restarted fill may leave a gap; a deposed leader's end offset may be stale | fixed (F38, F72), and the caveats are gone |
| late records of a steady producer that slows down, with times that are ahead, or after a reversed clock step | bugs, not exceptions: known issues F71, K10 and K2, with expected failures |
| two copies "delay no row" | known issue K41. The guarantees state the measured stall |

## Contradictions in the manual

Of 23, fixes of the code had ended five: a fill that exceeds memory, a fill's deleted input, window keys in exceptions, a failed job's switch, and the downgrade.
The others were promises without their documented exceptions, or outdated sentences. Each promise now names its exception; those that break the user's requirements stay known issues (F78, K39, K41, F11, K28, K29 and the late records).

## A trigger that depends on a race

`WorkerFaultTest.uncommittedOutputIsDiscardedAndSurvivorsUndoItsIds` failed once on a busy host. The job had restarted, but neither survivor logged state ahead of the last commit, so the log's pause presumably fell between two epochs.
The test ended before it checked the rows. It now always checks them, and repeats the fault with a new job, up to three times in all, until a survivor has had state to undo.

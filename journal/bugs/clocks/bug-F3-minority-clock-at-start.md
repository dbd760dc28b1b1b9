# F3: two wrong clocks of five, at a start, deleted every record

**Found by** a model tester: 10,000 of 10,000 records, with two log nodes that started first and were 2 days ahead.

**Cause.** One agreeing peer confirmed the log's clock, whatever the number of nodes. The two published their time, and each correct node that started afterwards took it over.

**Fix.** `MedianClock` confirms a time only when most log nodes of the topology agree with it. Only a confirmed clock is published, and only once a shard exists.
Until then no shard serves. A node with a confirmed clock ignores the votes of peers that have none, since they are about to take over its own.

A majority of the topology alone was rejected: dead nodes stay in it until they are removed, and could keep a cluster from starting.

**Cost.** A cluster that starts with under half of its log nodes serves nothing until more arrive, even if some shard has all of its replicas.

**Test.** `ClockStepTest.minorityThatStartsFirstWithAWrongClockChangesNothing`.

## Nodes without replicas are down

**Found by** a later model tester, who started two wrong nodes and one correct node, and 15 s later two correct nodes without any replica. All 10,000 records were deleted.

**Cause.** Once all nodes with data had answered, [most of those that answered](bug-slow-clock-outvotes-majority.md) counted as a majority.

**Fix.** They no longer do. `LogClock` separates the two things that cannot be undone:

| action | needs |
|---|---|
| delete by time | clocks of most log nodes of the topology within 30 s of the log's. Otherwise only the time since the start counts |
| store a time in an input shard, which moves watermarks | that majority, or a producer's timestamp or the coordinator's clock that agrees with it |

The earliest clock stands in meanwhile. Producers confirm the time of most nodes that answer: at once if the earliest clock agrees, or is before the shard's stored time; otherwise by the rule for a step.

**Rejected.** Serving by the nodes that answer, and only stopping retention: an idle shard stores the wrong time, and records are `expired` for two days.
Recording the downtime as a step: an idle shard's last time is arbitrarily old, and the step would outlast the majority's return.

**Cost.** After a start with half or more of the topology down, records stay for up to one more retention period. If the coordinator's clock is wrong too, the log waits for a batch with a current timestamp. `node remove` ends both.

**Limit.** A producer or coordinator that shares the wrong time confirms it. Nothing is deleted then, and the rest is [K2](bug-K2-reversed-shared-clock-step.md).

**Tests.** `ClockStepTest.minorityWithAWrongClockDeletesNothingBeforeNodesWithoutDataStart`, and the tests after it.

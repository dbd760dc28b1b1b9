# F3: two wrong clocks of five, at a start, deleted every record

**Found by** a model tester: 10,000 of 10,000 records, with two log nodes that started first and were 2 days ahead.

**Cause.** One agreeing peer confirmed the log's clock, whatever the number of nodes. The two published their time, and each correct node that started afterwards took it over.

**Fix.** `MedianClock` confirms a time only when most log nodes of the topology agree with it, or [most of those that answer](bug-slow-clock-outvotes-majority.md) once all that are alive or have data do. Only a confirmed clock is published, and only once a shard exists.
Until then no shard serves. A node with a confirmed clock ignores the votes of peers that have none, since they are about to take over its own.

A majority of the topology alone was rejected: dead nodes stay in it until they are removed, and could keep a cluster from starting.

**Cost.** A cluster that starts with under half of its log nodes serves nothing until more arrive, even if some shard has all of its replicas.

**Test.** `ClockStepTest.minorityThatStartsFirstWithAWrongClockChangesNothing`.

**Open.** A later model tester started two wrong nodes and one correct node, and 15 s later two correct nodes without any replica. All 10,000 records were deleted, in one run.
Left to try: without a majority of the topology, let the clock serve but not delete. The expected failure is `minorityWithAWrongClockDeletesNothingBeforeNodesWithoutDataStart`.

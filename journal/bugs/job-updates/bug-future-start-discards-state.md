# A job with a future start_from lost its read-back

A model tester found it. One copy with a new event time preceded the start, and the first counts were too low.

**Cause.** The copy makes the job read all retained input again ([F45](bug-F45-ambiguous-read-back.md)). Only a fill pinned its read-back, so retention had
deleted input that the job had already read.

**Fix.** A job pins all retained input from the beginning of its read-back until its start (`RetentionPins`).

**Cost.** Before a future start, the input topic keeps the whole read-back, also if its retention is shorter.

**Test.** `CompleteRowsTest.jobWithAFutureStartKeepsItsReadBack`.

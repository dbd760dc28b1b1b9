# K28: the late records of one hold can exceed the memory limit (fixed in 0.6.0)

[Large steps](../../decisions/large-steps.md) has the fix. The rest of this page describes 0.5.0.

A review found it. They all have the held watermark as their effective time, and a barrier cannot release part of one time, so they are buffered together.
The job fails with the cause, and continues after `job resume` on larger heaps. No row is wrong.

Two attempts were built, run once each in `HeldRecordsTest` (4 MB of records, a limit of 1 MiB), and removed.

| attempt | result | why it was removed |
|---|---|---|
| drop a copy on arrival if a better one with its id and time is pending | copies of one id fitted; 1,000 ids with one time still failed | a backlog has distinct ids. It would only have made the former test pass |
| advance the effective time of late records by one step for each 8 KiB of them | 1,000 late ids fitted | their effective times moved by 1 s on average, so they miss windows that were open, against the [guarantee](../../../docs/semantics.md#windows). The rate cannot follow the memory limit, because rows must not. It also needs a new checkpoint version, and leaves on-time records of one time |

**Why releasing in parts does not help.** The parts would need barriers and commits within one time. And a position within one time counts rows in the order of their bytes, so
[no part can be written before all are known](bug-F82-rows-of-one-time.md). A unique row is the whole record, so with distinct ids the same bytes must be in memory. A fix needs another stored form of positions, or disks on the workers.

**Wrong guess.** The former test had no late record: its records were on time, and shared their event time. The second attempt showed that by changing nothing in it. It is now one of two cases.

`HeldRecordsTest.lateRecordsOfOneHoldFit` is an expected failure. The same records fit while the watermark advances.

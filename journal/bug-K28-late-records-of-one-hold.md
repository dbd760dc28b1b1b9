# K28: the late records of one hold can exceed the memory limit (open)

A review found it. They all have the held watermark as their effective time, and a barrier cannot release part of one time, so they are buffered together.
The job fails with the cause, and continues after `job resume` on larger heaps. No row is wrong.

Two designs were examined, and neither was built.

- **Release them in parts, by offset.** The canonical copy is the least by (late, partition, offset), so the parts must follow that order across all sources. That needs
  barriers and commits within one time. And a position within one time counts rows in the order of their bytes, so [no part can be written before all are known](bug-F82-rows-of-one-time.md).
- **Spread their effective times.** That changes the rows of stored input.

`HeldRecordsTest.lateRecordsOfOneHoldFit` is an expected failure. The same records fit while the watermark advances.

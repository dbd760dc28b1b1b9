# The catch-up after a log outage fails a job with wide `every_window` rows

**Found by** a model tester. After 55 s without the log, a stage with 6 sizes and 10 sums failed with "the rows of keyGroup=0 for one time exceed 32 MiB". The rows of one window end had about 0.7 MB. `job resume` caught up.

**Cause.** `DeferredKeyGroupTask.advanceWatermark` emits a burst that is bounded by rows, not bytes, and seals it only at its end. `PartitionWriter.requireMemoryForCut` takes all open bytes for the rows of one time.

**Fix.** A burst also ends between two window ends once its writer has a 64th of the limit, or 4 MiB (`BatchSink.isFull`).

**Test.** `LogOutageMemoryLimitTest.stageWithWideRowsCatchesUp`.

# A live job's lagging rows fill the log's disk (lagging-rows-changelog, fixed in 0.6.0)

[Space for lagging rows](../../decisions/lagging-rows-space.md) has the fix. The rest of this page describes 0.5.0.

**Found by** reading the fix for [backfills](../job-updates/bug-backfill-changelog-fills-disk.md), then shown on real processes: 30,000 new keys of 200 bytes per second,
a 5 s window with a 1 ms slide, and `disk_limit: 160m`. The producer was refused after about 23 s, and the disk reached 150 MiB. With a 1 s slide it stayed at 75 MiB.
If no row passed `having`, the job kept advancing. If some did, it stood still from the full disk until the run ended 60 s later, without new input. Each case ran once.

**Cause.** In a live job, `DeferredKeyGroupTask.limitWatermark` never slows the watermark below wall time, and the changelog is released only behind the rows.
At a full disk the log refuses those rows, so nothing releases the changelog.

**Not fixed.** No fix was attempted. Backpressure on the source would also delay the job's other keys and stages.

**Test.** `LongBarrierTest.liveJobWaitsForRowsThatAreSlowerThanWallTime`, an expected failure. It shows the growing lag, but not the stall, since its log has no disk.

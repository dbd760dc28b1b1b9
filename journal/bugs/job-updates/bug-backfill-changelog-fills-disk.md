# A backfill filled the log's disk with its changelog

**Found by** a tester, on real processes. An `every_window` backfill of 55 h of sparse input stopped at 5% of its rows with `disk_limit: 160m`.

**Cause.** The fix for [long barriers](../workers/bug-long-barrier-restarts-job.md) truncated each pass's grant to 250 ms, but not the pass. The job copied
its input into the changelog at full speed, and the changelog is released only behind the rows.

**Fix.** While rows remain from a truncated grant, the next passes are short. The watermark still advances, so epochs commit and the stall detector
sees progress. The cost: in a sparse backlog, a job's other stages wait for these rows again.

**Not changed.** Lagging rows still wait while appends are blocked, as at a full disk. A live job's watermark advances at least twice as fast as
wall time during a backlog, so slower rows still fall behind it.

**Test.** `LongBarrierTest.sparseBacklogWaitsForLaggingRows`.

# A barrier with many window ends restarted its job without end

**Found by** a tester, on real processes. An `every_window` backfill (20,000 keys, 24 h window, 1 s slide) restarted every 15 s with
"worker blocked the job", and excluded each worker in turn. So did a live job (70,000 keys, 10 ms slide) after a log outage of 270 s.

**Cause.** A barrier granted each window key group work in proportion to its duration, up to 2^31 ms, and the pass continued only when that was spent.
The durable watermark stood still meanwhile, and the next attempt got the same barrier. A slice was also charged a fixed amount, although it
cannot stop inside a window end, so a key group with many keys exceeded its grant many times.

**Fix.** A barrier grants work for at most 250 ms or one barrier interval, and a slice is charged its work. The remaining rows lag, and each epoch
commits their position.

A backfill now usually commits its last watermark before its last rows. In that state the stall detector saw only a wait for input, so it would
have kept a worker that cannot reach the log. A member with such rows now reports its own progress and the log nodes that it waits for.

**Rejected.** Counting a busy member as progress in general: a very slow worker would never be replaced, and any restart would still undo the work.

**Tests.** `LongBarrierTest` and `ShardSupervisionTest.workerThatReachesNoLogNodeIsExcludedAfterTheLastBarrier` fail without the fix. The tester's
backfill finishes without a restart. With a killed worker, a log outage and a suspension during its last rows, it gives exactly the expected 86,431 rows.

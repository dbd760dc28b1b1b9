# Retention deletes the end of a suspended job's hold (open)

**Found by** a model tester, from reading. In the simulator, a job that was suspended during `no_space` for longer than its idle topic's retention kept that hold after the resume. It ended after the next records.

**Cause.** A pin has only offsets, so `LogTrimmer` lets the log events after the last batch expire. An ongoing hold ends only at a fault report.

**No fix was tried.** Keeping all events while a pin exists would grow an idle topic without limit. The pin needs the checkpoint's clock.

**Test.** `SuspendedHoldTest` has the expected failure, and a control with a longer retention.

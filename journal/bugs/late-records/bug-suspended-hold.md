# Retention deletes the end of a suspended job's hold

**Found by** a model tester, from reading. In the simulator, a job that was suspended during `no_space` for longer than its idle topic's retention kept that hold after the resume. It ended after the next records.

**Cause.** A pin has only offsets, so `LogTrimmer` lets the log events after the last batch expire. An ongoing hold ends only at a fault report.

**Fix.** If a job pins the topic and retention has deleted the last `FAULTS` event, `ReportRepeater` stores its ongoing faults again. Keeping all events while a pin exists would grow an idle topic without limit.

**What failed.** The first version also repeated reports of topics without a pin, which failed 10 cases of `FaultEventsTest` and `ClockAndEventsTest`.

**Test.** `SuspendedHoldTest.holdEndsIfRetentionHasDeletedTheEndOfItsFault`, in the simulator only.

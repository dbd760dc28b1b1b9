# deleted-fault-report: the start check misses a deleted fault report or bridge progress (open)

Found by reading the code, while [reset points](../../decisions/watermark-resets.md#deleted-input) were designed.

**How it shows.** A reader that starts after the deletion passes its check, but gives a record another effective time than a reader of all input. The job has no `Coverage` line.

**Cause.** The check counts from the last deleted record. On a shard that was idle for the whole retention, a deleted fault report can be much newer and still hold. A bridged source has no check,
so a reader lacks the progress of a bridge whose batches are all deleted.

**What a fix needs.** The log must report the time of its last deleted entry of any kind, and a bridged reader needs a check until its first progress. Not attempted.

**Test.** Two expected failures in `ReadBackPropertyTest`.

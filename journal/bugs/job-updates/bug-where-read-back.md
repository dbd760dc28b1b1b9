# where-read-back: a changed `where` stalls its topic (open)

**Found** by `benchmarks/rule-update`, and the read of all input by the [promise check](../../measurements/promise-check-0.6.0.md).

**How it shows.** A changed `where` stalled its topic for 4.7 s at 500K events/s. If any id was resent with a new event time, it reads all retained input again, and holds `committed_watermark` meanwhile. So it does after a long outage at the read-back's beginning, or with a producer whose records are all late.

**Cause.** The stage is computed again from its [read-back](../../../docs/semantics.md#first-rows), at idle priority.

**Test.** None, since the simulation does not model the time that computation takes.

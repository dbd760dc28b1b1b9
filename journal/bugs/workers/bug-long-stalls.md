# long-stalls: faults at full size stall rows for longer than their targets (open)

**Found** by `benchmarks/recovery`, and in the [runs at full size](../../measurements/full-size-0.7.0.md), which have what is known of the causes.

**How it shows.** At 2M events/s, a silent worker host stalls rows for 1.4 to 2 s instead of 1. A cut-off zone stalled them for 4 to 7 s instead of 3, and for 16 s while a disk in another zone hung too. Without spare cores, a rolling restart stalls them for 1.2 to 2 s instead of 1.

**Test.** None, since the simulation does not model the time that computation takes. [The critical path of a restart](../../decisions/restart-critical-path.md) has the attempts.

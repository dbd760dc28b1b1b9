# spill-stalls: spilling and a mass expiry delay rows (open)

**Found** in the [measurements of the workers' CPU time](../../decisions/worker-cpu.md#the-stalls-of-deduplication).

**How it shows.** Moving ids to the log delays rows by about 1 s on a nearly saturated data loop. A mass expiry of 3M entries raised other keys' P99 by 57 ms for a second.

**Test.** None, since the simulation does not model the time that computation takes.

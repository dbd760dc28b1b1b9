# G59: snapshots took 4.5 times the estimated log space

**Found by** a model tester. A stage with a new key in each event stored 330 to 350 MiB, where `job validate` printed 77.

**Cause.** A snapshot was written after each sixteenth of the window, even if it was a third of the whole window's changelog. The estimate counted only those that change causes.

**Fix.** None is written unless the window's changelog exceeds 8 times its size. The estimate counts both triggers. See [the design](../../decisions/bounded-snapshots.md).

**Test.** `StateEstimateTest`. It also showed that the least memory lacked the queues of `min` and `max` (0.34 MB for 0.83), and the addresses of entries.

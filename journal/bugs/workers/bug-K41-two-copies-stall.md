# K41: with two copies, a worker's fault still stalls rows (open)

**Found** in [runs of 0.3.0](../../measurements/up-to-0.5.0.md#faults) on 150 hosts: nine faults stalled rows for 0.17 to 0.50 s, although the other copy kept running. The manual had promised no delay.

Those runs were not repeated with a later release. `TwoCopiesTest` checks the rows, and the simulation does not model the time that computation takes.

# late-producer-cost: corrections fall behind if many records are late (open)

**Found** in the [measurements of corrections](../../decisions/correction-cost.md), which also have the attempts.

**How it shows.** With 98% of 1M events/s late, 150 workers kept up with the rows, but their corrections fell over 85 s behind. With 2.5% of the events 10 s late, the workers' CPU time rose by half, and by 250% in the first 15 s. A stage with `min`, `max`, `count_distinct` or `previous` reads its whole largest window for a correction, so with windows of days those lag and hold `committed_watermark`. During faults, corrections took up to 10 s instead of 2 s.

**Test.** None, since the simulation does not model the time that computation takes.

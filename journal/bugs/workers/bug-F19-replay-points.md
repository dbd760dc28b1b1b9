# F19: with 300 producers, one paused log node ended every worker

**Found by** a model tester: 150 partitions, a pause of 40 s, and workers of 384 MiB.

**Cause.** While the watermark is held, each partition kept up to 512 replay points. Each has the state of every producer, so only their number was bounded: 4 to 31 MB for a partition.

**Fix.** `ReplayPoints` also drops every second point above 128 KiB, and keeps at least three. The same mistake elsewhere: each deferred range keeps such a state too, so a range is now at least 64 times its size.

**Cost.** With many producers, a restart just after a long hold replays more.

**Test.** `ReplayPointsTest`.

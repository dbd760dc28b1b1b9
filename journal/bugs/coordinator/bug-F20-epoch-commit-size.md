# F20: with 600 producers and 600 partitions, an epoch's commit exceeded 4 MiB

**Found by** a model tester: each active coordinator was deposed by the same rejected entry.

**Cause.** Every second partition renewed its checkpoint in each epoch, and a checkpoint has 25 to 60 bytes for each producer.

**Fix.** An older checkpoint stays valid, so a larger one is renewed less often: a partition averages at most 512 bytes for each epoch, and the partitions take turns. Splitting the commit into several entries, as for F22,
would by itself have sent 4 to 7 MB through Raft in every epoch.

**Cost.** With 600 producers a restart replays up to 32 epochs more instead of 2, and with 1,024 up to 128.

**Test.** `CheckpointPacingTest`.

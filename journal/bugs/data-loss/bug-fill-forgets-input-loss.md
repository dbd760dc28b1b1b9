# An added stage counted records that had expired after an accepted loss

**Found by** a model's reading of the code, and reproduced in the simulation. A record was reported as `expired`, since it might repeat a lost one.
A stage that was added over one `retention` later counted it.

**Cause.** A reader removed an `InputLoss` from its checkpoint once it affected no new record. But a fill and a rebuild take the losses from that checkpoint, and read older records.

**Fix.** No loss is removed. A bound would have to follow the topic's retention, for 17 bytes in each partition's checkpoint.

**Test.** `ResentInputTest.stageThatIsAddedAfterTheRetentionOmitsTheExpiredEvent`.

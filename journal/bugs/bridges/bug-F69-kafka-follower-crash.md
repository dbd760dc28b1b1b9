# F69: the crash of a Kafka follower made imported records late

**Found by** a model tester: about 1,300 of 10,000 records were late after a follower in the ISR was killed.

**Cause.** A probe took `ListOffsets` for the end of everything that had reached Kafka. That is the high watermark, which stands still until the follower leaves the ISR. The probes
stayed fast and the leader epoch stayed the same, so progress followed the clock.

**Fix.** `LogEndReader` asks each leader for the end of its own epoch, which is the end of its log, and returns once the high watermark has passed it. A probe now lasts as long as a
producer's request, so the existing rule for slow probes covers the records that queue behind one. A wait of 1 s is a fault, with its retry hold.

**Rejected.** `ListOffsets` with the debugging replica id also gives the log's end, but a follower answers it too. A hold at the change of the ISR would come 9 s too late.

**Cost.** A probe takes one more round trip, and on a busy topic also the replication of its newest record.

**Test.** `BridgeErrorsTest.progressWaitsForARecordThatAFollowerHasNotReplicated`.

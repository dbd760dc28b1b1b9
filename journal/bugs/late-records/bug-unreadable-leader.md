# A log node whose disk could not be read kept leading

**Found by** a model tester. With reads that returned EIO or blocked, while writes succeeded, a job stayed `RECOVERING` and consumers got nothing. The status showed no problem.

**Cause.** A read error started a repair, which wrote the peer's entries and reported success without reading them. Nothing timed a read.

**Fix.** Both now count as missing bytes, like a gap. So a replica that is caught up takes over, and the status names the disk. A repair after a read error reads its entries back, fails if that does, and is
repeated every second. A read that has been a replica's oldest for 3 s makes all of its bytes missing until it ends.

**Rejected.** Marking the replica `FAILED` would take its vote, and stop a shard that has one replica or one bad sector on each. Reporting a hung read as a stalled write would count it as a commit delay.

**Limit.** Such a replica is not rebuilt on a spare node by itself.

**A regression, found by another model tester.** With reads of 3.5 s on every node, one consumer moved the leader 4 to 13 times in 30 s. A replica now doubles its timeout, up to 24 s, whenever such a read ends.

The fetch whose read hangs has [its own entry](../kafka-clients/bug-hung-fetch.md).

**Tests.** `UnreadableDiskTest`, and `DamageTest.slowReadThatEndsDoublesTheReadTimeout`, which fails without the doubling.

# G57: standby copies of spilled state never finished loading

**Found by** a model tester. An idle job read 7 to 10 MiB/s, and its copies stayed empty.

**Cause.** Loaded state did not count as committed, so the follower replaced the copy with an empty one after its first response.

**Fix.** `VersionedKeyGroup.markLoaded` marks it committed. The follower also passes on to the next key group if retention deletes a snapshot during its load; by the code, it waited for good.

**Test.** `SpilledStandbyCopiesTest`.

# F17: log nodes with 75 shards ran, but could not start again

**Found by** a model tester.

**Cause.** A loading replica keeps its last write, about 10 MiB of direct memory, to write it again. All shards loaded at once.

**Fix.** Eight load at a time (`LoadPermits`). A replica returns its permit when it waits for a peer, since that wait has no limit. What outlasted the load is [F18](bug-F18-restart-after-small-batches.md).
Reading the last write again instead would still have needed a read buffer for every shard. No file changes, so directories of 0.4.0 start with the same memory.

**Test.** `LogRestartMemoryTest.restartsWithManyShards`.
`system-tests/check-large-log CHECKOUT many-shards` showed it on directories that 74d4d0f8 wrote and could not load: all 775,000 records were read.

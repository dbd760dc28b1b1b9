# F18: after many small batches, a log node could not start again

**Found by** a model tester.

**Cause.** The files do not say how far the open segment is committed. So each replayed entry's effect, about 180 bytes, waited on the heap for the election.

**Fix.** Loaded entries enter the index at once, at 32 bytes for each batch, as in the running node. That is safe because a truncation replaces the whole store, and a leader serves only once all of them are committed.
Sealing, deleting and erasing now wait for that commit too.

Storing a commit position in `tail` was rejected: it needs a new format and more writes, and existing directories would have needed one start with more heap.

**Test.** `LargePositionTest.loadedEntriesEnterTheIndexAtOnceButSealNothingBeforeTheirCommit`. A first test on a real node passed without the fix too: its requests had 200 batches each, and the cost is per entry.
`system-tests/check-large-log CHECKOUT small-batches` showed the fix on directories that 74d4d0f8 wrote and could not load: all 3,300,000 records were read.

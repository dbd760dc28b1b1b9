# An update left the second copy waiting for slots

**Found by** a model tester: two copies of 10 slots each were accepted on three workers with 8.

**Cause.** An update compared only the total of free slots, unless it added the copy. And when the first copy had to make room for a waiting second one, that move counted as balancing, which waits up to 5 minutes for a lost worker.

**Fix.** An update that takes more slots plans both copies first. A move that leaves workers to the other copy counts as growth.

**Tests.** `BlockedUpdateTest.rescaleThatDoesNotFitKeepsBothCopies` and `CopySchedulingTest.bothCopiesGetTheirParallelismWheneverTheyFit`.

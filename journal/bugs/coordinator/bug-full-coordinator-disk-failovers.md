# One coordinator's full disk made the healthy leader step down every few seconds

**Found by** a model tester. Results stayed on time, but timers longer than a term never elapsed: 80 s after a log node's crash, 8 shards were still not rebuilt.

**Cause.** The full coordinator started a new incarnation 500 ms after each failed write. The leader began to admit it, and Ratis can cancel the admission of an incarnation that has ended only by a change of leader.

**Fix.** `RestartBackoff` doubles that delay up to 5 minutes while the others have a leader. After 5 s without one, it is 500 ms again, since they may need this replica.
So failovers still occur, but a term soon outlasts every timer. The price is that a coordinator returns up to 5 minutes after its disk was repaired, unless it is restarted.

A test for free space before the restart was rejected, since it covers only one kind of disk fault.

**Tests.** `RestartBackoffTest`, and `FailingDiskTest.repeatedFailuresLengthenTheDelayOfTheRestart`. Both use the new class, so they cannot run without the fix; the tester's script failed without it, and passes with it.

# `node drain` called a coordinator safe to stop although another one's disk had hung

**Found by** a model tester. After the stop, nothing committed.

**Cause.** A peer was healthy if it had appended the recent entries in memory.

**Fix.** A replica reports an entry that has waited 3 s for its flush (`FlushMonitor`). It is then `DOWN`, counts for no drain, and is no successor in a transfer.

**Test.** `FailingDiskTest.followerWhoseDiskHangsIsNotHealthy`.

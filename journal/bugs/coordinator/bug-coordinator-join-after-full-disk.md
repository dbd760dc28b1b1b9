# A coordinator that started on a nearly full disk never became a voter

**Found by** a model tester. It stayed `DOWN` after the space had returned, and logged no error.

**Cause.** After a failed write, Ratis fails every later one but closes nothing, and the replica was restarted only if Ratis had closed.

**Fix.** `notifyLogFailed` restarts the replica and logs the error, on a voter too.

**Test.** `FailingDiskTest.replicaRestartsAfterAFailedWriteToItsLog`.

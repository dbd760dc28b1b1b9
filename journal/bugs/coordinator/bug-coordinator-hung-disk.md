# An active coordinator with a hung disk was never replaced

**Found by** a model tester, who blocked its syncs for 70 s. Nothing committed.

**Cause.** The thread that detects the stall also synced the commit record, and blocked there first.

**Fix.** That sync and the repair of a snapshot run on a thread of their own (`VoterMaintenance`). A leader also hands over once an entry has waited 3 s for its own disk.

**Test.** `FailingDiskTest.leaderWhoseDiskHangsIsReplaced`.

# F24: a backup from before a change of the coordinators' addresses could not be restored (replaced)

**Found by** a model tester. After a second restore on new addresses, every log node was refused.

**Cause.** Each start on new addresses takes a new cluster id. The backup knew only the ids before it, and a log node only its latest.

**Fix.** The copy of the jobs that each log node stores now has the former cluster ids. A node that has not registered under the new id is admitted if it shares a former id (`DirectoryLineage`). Deriving the id from the addresses
would not have covered a changed base port.

A restore on the backup's own addresses [was fixed later](bug-restore-on-own-addresses.md).

**What remains.** Log nodes that last ran under 0.4.0 have no former ids. Take a new backup after the upgrade.

**Test.** `ColdCopyTest.backupFromBeforeAChangeOfAddressesIsRestored`.

[New cluster ids and the choice of a history](../../decisions/forked-histories.md) have replaced this fix.

# An export reported a lost position at every start

- **Found by** a model tester, who created the source again with fewer partitions.
- **Cause:** the target's last rows had sequence numbers of partitions that no position has any more.
- **Fix:** the search skips those rows. Keeping their numbers in the position would not have repaired a position of 0.6.0.
- **Test:** `BridgeErrorsTest.exportRestartsAfterItsSourceWasCreatedAgainWithFewerPartitions`.

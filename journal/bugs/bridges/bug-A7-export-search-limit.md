# A7: an export missed a lost position behind 10,000 records of other writers

- **Found** in the manual, by the review of known bugs. With 50,000 such records, the export continued at the earlier position.
- **Cause:** the search for its last row was bounded by a count.
- **Fix:** each position has the target's end offsets from before its commit (`TargetEnds`), and the search goes back to those. Without them it is unbounded. It commits markers, so that a standby does not interrupt it.
  That replaces the estimate of other tasks' rows after an election.
- **Costs:** a `ListOffsets` request each second, and a header of one entry for each target partition, which 0.6.0 ignores. A first run, and the first start after 0.6.0, reads each partition that has no row of the task.
  A later start reads what others have written there since the last position.
- **A regression of the first fix:** a model tester's export never started, since retention deleted the beginning of the target during each long search. The search now continues at the new beginning (`LastRecordsTest`).
- **Tests:** `BridgeNodeLossTest.exportFindsItsLastRowBehindManyRecordsOfAnotherWriter`, `TargetEndsTest`.

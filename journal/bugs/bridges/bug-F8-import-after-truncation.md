# F8: a restarted import skipped records after Kafka had truncated a partition

**Found by** a model tester: after an unclean leader election, 100 of 400 records were never imported, and nothing reported it.

**Cause.** The stored position had offsets but no leader epochs. Kafka's consumer detects a truncation only by the epoch of the record before its position, so each new session was blind to one.

**Fix.** `SourcePosition` stores `PARTITION:OFFSET@EPOCH`, and a session seeks with both. A position that no record precedes, as with `--from latest`, takes the epoch from `ListOffsets`.
Headers without epochs are still read. The separator is not a colon, because 0.4.0 would have read three fields per partition as other partitions' offsets; it refuses this form.

**Test.** `BridgeErrorsTest.restartedImportDetectsATruncatedPartition`.

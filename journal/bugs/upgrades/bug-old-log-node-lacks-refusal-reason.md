# After the finalization, a log node of 0.6.0 exited with a parser error

**Found by** a model tester.

**Cause.** From cluster version 8 on, `cluster.meta` has new fields, but the directory's format version stayed at 6.

**Fix.** `node.meta` then has format version 8, which 0.6.0 reads first and refuses with that reason.

**Test.** `RecoveryTest.raisesFormatVersionOfOlderDirectoryBeforeAnyEntryIsWritten`.

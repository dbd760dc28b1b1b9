# F9: a forced recovery with only a stale log node dropped topics and records, and reported neither

Found by model testers. After a restore, `force-recovery` ran while only a log node with an old copy of the metadata was up. A newer topic disappeared, and an earlier, shorter retention deleted another's records.

**Cause.** The command waited 2.5 s for copies, and adopted the newest that had arrived. The skipped ids then made the history contain every later copy.

**Fix.** The command is refused until every log node of the adopted metadata has registered, unless `--missing-nodes` names the others. The refusal and the report say what is lost then.
A majority of each shard's replicas would not suffice: any single node may hold the newest retention or deletion.

**Test.** `MetadataRollbackTest.consentIsRefusedUntilTheLogNodesWithNewerCopiesHaveRegistered`. `shardThatOnlyAnAbsentNodeKnewIsKeptAndItsIdIsNotReused` now names its absent node, and checks the report.

**Cost.** A restore without a log node needs one more option.

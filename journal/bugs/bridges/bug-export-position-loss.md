# export-position-loss: a restarted export ignored a lost position (fixed)

- **Found by** a model tester, with three Kafka brokers.
- **Symptom:** the only replica of the position topic lost its disk. The export exited with 1, and a plain restart repeated 1,030 rows. With `--from latest` it skipped 9,113.
- **Cause:** only the process's memory showed that a position had been committed, and nothing showed a rollback. A position topic of 0.4.0 keeps Kafka's default of one replica.
- **Fix:** `ExportCheckpoints` keeps a lower bound of the position in a consumer group of Gangway. It is committed before a first run copies a row, then up to once a second, and before an exit for a loss. The tester's restart now exits with 1 and repeats nothing.
  The bound includes the offset in the position topic, since source offsets decrease after a restore of Gangway. The group is named after the position topic's id, since 0.4.0 documents that topic's deletion as the way to start again.
- **Rejected without a trial:** reading the target's last records needs `Read` on it, and it may have other writers. Adding replicas needs `Alter` on Kafka's cluster. A group commit in step with each transaction would stop copying without a coordinator.
- **Open:** the loss of a position that the group lacks. The two clusters share no transaction. A bound that is written before Kafka's commit would report a false loss after a plain kill.
- **Tests:** `BridgeNodeLossTest.exportThatStartsAfterPositionLossRepeatsNoRecord` truncates a real broker's position topic. `exportReportsTheLossOfAPositionWithoutCheckpoint` is the expected failure.

The rest was closed by [numbering the exported rows](../../decisions/export-sequences.md), which replaced `ExportCheckpoints`.

With several tasks, the search for a task's last row ended after 10,000 other rows, which a busy task writes in a fraction of a second. A model found that by reading, and
`ExportAfterRestoreTest.reportsALostPositionBehindTheRowsOfAnotherTask` reproduced it with 25,000 rows; with 12,000 it passed, because the search grows in steps of four.
The limit now includes the rows that other tasks have numbered since the task's position. That applies only if the position topic's leader epoch has changed since, as it does in an unclean
election: otherwise every takeover at 2M rows/s would first read millions of rows.

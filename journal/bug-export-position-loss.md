# export-position-loss: a restarted export ignores a lost position (open)

- **Found by** tester a19, with three Kafka brokers.
- **Symptom:** the only replica of the position topic lost its disk. The export exited with 1, and a plain restart repeated 1,030 rows. With `--from latest` it skipped 9,113.
- **Cause:** `Exporter.hasCommittedPosition` ends with its process. The export replicates only a position topic that it creates; one of 0.4.0 keeps Kafka's default of one replica.
- **Considered, not implemented:** reporting a loss if the position topic exists without a position and the target has records. A first export to a target with records is in the same state if it was killed before its first commit, or if an operator created its position topic. It would exit with a false loss.
- **Left to try:** a second durable record of the first commit, or adding replicas to an existing position topic. Either may need more Kafka permissions.
- **Test:** `BridgeNodeLossTest.exportThatStartsAfterPositionLossRepeatsNoRecord`, an expected failure. It builds the state after the loss directly, so a fix with a second record must also run a first export there.

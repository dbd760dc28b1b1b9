# K18: losses at the bridges

**Found by** reading the manual, which listed five.

| case | outcome |
|---|---|
| Kafka deletes a backfill's exported rows at once, by their old timestamps | It was silent, and is fixed. `TargetRetention` reads the target's `retention.ms`, and the export exits before it writes an older row. `BridgeErrorsTest.exportRefusesRowsThatKafkaWouldDeleteAtOnce` |
| a value of 999,930 bytes lost its content, below the stated limit | Fixed: the limit counted the batch's framing. `ImportedPartitionTest.recordAtTheLimitKeepsItsValue` |
| a record above 1,000,000 bytes is imported without its content | No batch of the log can hold it. It stays in Kafka, the import prints its offset, and jobs report it. Ending the import instead would let one record stop all counts |
| output retention does not wait for an export, and an import that is stopped for longer than its topic's retention loses its position | Both follow the retention that the operator set, and the bridge exits with the cause. Pinning would let a stopped process outside the cluster fill the disks |
| deleting the position topic repeats rows | A bridge keeps no other state, so this cannot be told from a first run into a topic that has other records |

The export cannot avoid the first case by itself. Stamping rows with the time of the append would break the promise that they keep their timestamps, and unlimited retention would fill Kafka's disks.

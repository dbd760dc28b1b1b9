# A backup of an abandoned history keeps its consumer offsets (fixed)

**Found by** a developer, and reproduced in the simulation: a cold copy, more records, an offset commit and a backup; then the restore of the cold copy, other records, and the restore of that backup.
The group's offset is beyond records that it has never read.

**Cause.** A restore returns consumer offsets to those of the backup. In a topic that both histories have, they count other records.

**Open (abandoned-offsets).** The right offset is at most the partition's end at the fork. Only the cold copy has that: the log nodes store no consumer offsets, and the restore of a cold copy looks like a restart to them.
Deleting the offsets would make a consumer with Kafka's default `auto.offset.reset=latest` skip more. Moving them to the partition's start would repeat all retained records. Neither was built.

**Test.** `OutputLossTest.backupOfAnAbandonedHistoryMovesNoConsumerGroupPastUnreadRecords` is an expected failure.

The open case, and the rules above, were replaced by [new cluster ids and the choice of a history](../../decisions/forked-histories.md).

# Showing a lost export position by the exported rows

**Problem.** An export's position is in a topic of its own, which Kafka can lose or roll back while the target keeps its rows. A lower bound in a consumer group of Gangway missed the last second
([export-position-loss](../bugs/bridges/bug-export-position-loss.md)), and made every start wait for a coordinator. The options were reasoned about; only the last was built.

| option | outcome |
|---|---|
| the whole position on the last row of each transaction | would also continue exactly. But with fingerprints it has about 75 bytes for each source partition, which can push a row over Kafka's size limit. Retention still needs the position topic |
| each row's source offset | offsets decrease after a restore of the source, so an accepted loss would be reported for ever |
| the offset of the position's record | a truncated topic assigns it again |
| a number on every row | about 35 bytes on rows of about that size |
| a number on only the last row of a transaction | the broker that has lost the position may also have lost that partition's end |
| **a count for each source partition, on the last row for each target partition** | chosen. Several processes can later share the partitions without a common counter |

**A race.** A standby may take over between the read of the position and that of the target, and its rows then look like a loss. So the export commits another marker before it reports one, which fails if it is fenced.

**The search** now ends at [stored end offsets](../bugs/bridges/bug-A7-export-search-limit.md). In 0.6.0 it was bounded at 10,000 committed records without the header in each partition. Otherwise the first start after an upgrade would read the whole target.

**Costs.** The export needs `Read` on the target. Deleting the position topic now needs `--accept-data-loss` too, since it is a lost position. With neither a position nor a numbered row, nothing distinguishes a loss from a first run.

**Optional parts of responses.** A missing `cleanup.policy` crashed the export. Reading every use of a response found more: null or unparsable values, a broker without `DescribeConfigs` or `OffsetForLeaderEpoch`, an empty
answer to the latter, offsets of -1, gaps in the partition list, and a topic that gets its first id in a broker's upgrade (`OptionalResponsePartsTest`).

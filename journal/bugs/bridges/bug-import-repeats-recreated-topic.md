# An import copied records twice after its source was created again

- **Found by** a model tester: 200 records twice, in 7 of 20 rounds.
- **Cause:** the topic id was compared every 2 s. Meanwhile the consumer continued at its old offset in the new topic, and the position named the old id. An export had the same gap.
- **Fix:** `SourceReader.drainRecords` asks the leaders that served the records for the topic id, before either bridge commits them. If they do not answer within 500 ms, any broker decides.
- **Rejected:** only asking the admin client, whose broker may lag. Checking only after the consumer's metadata updates misses prefetched records, and brokers that fetch by name.
- **Cost:** one round trip for each append or drain, not measured. A log node delays that answer during a failover of the topic, and the export's commit waits for it. Brokers before 2.8 have no topic ids.
- **Test:** `RecreatedSourceTest`.

# kafka-python: the consumer's iterator repeats records without a fault

- **Found by** a tester. With Apache Kafka too, 4 of 12 consumers of kafka-python 2.3.0 repeated 2 to 7 of 2,698 records in one run, and none in another.
- **Cause,** in the client: `Fetcher._create_fetch_requests` lists the partitions without a buffered response, and then skips the nodes with a pending fetch.
  If the heartbeat thread handles a response between the two steps, the same offset is fetched again.
  `poll()` advances the position with the first response, and so discards the second. The iterator passes `update_offsets=False`, so it returns both if both are buffered.
- **Measured** with 12 consumers of 1,200 records, and a trace of the buffered responses, in one run each. The iterator repeated 6 records, and `poll()` none.
  Each run had 10 pairs of responses for one partition and offset. The heartbeat thread had handled the first of every pair.
- **Open:** a broker must answer a repeated fetch, because a seek or a lost response causes the same request. The remedy is `poll()`.
- **Test:** `tools/known-issues/run kafka-python-repeats`. `tools/known-issues/kafka-python-repeats --poll` checks the remedy.

# F99: the export retried one kind of refused record without end

**Found by** a model tester: a record of 200,000 bytes, a limit of 100,000, and next records of one byte.

**Cause.** The small records fit the spare bytes of the large one's batch. Kafka's producer splits a refused batch of several records instead of failing it, and the split gave the same batch.

**Fix.** The export flushes after each record of at least `batch.size`, so such a record has its own batch. A target whose `max.message.bytes` is below the export's `batch.size`
of 64 KiB needs a lower `batch.size` in `--kafka-config`, as any producer does.

**Test.** `BridgeErrorsTest.exportEndsAtAnOversizedRecordThatSmallOnesFollow`.

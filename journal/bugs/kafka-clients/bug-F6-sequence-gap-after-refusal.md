# F6: a slow election made idempotent librdkafka producers append records twice

**Found by** a model tester: 2 to 19 duplicates in 500,000 records.

**Cause.** A batch timed out in the election's queue and was refused retriably. The producer's next batch then got `OUT_OF_ORDER_SEQUENCE_NUMBER`. librdkafka answers that with a new epoch, under which it
repeats records that the former leader had replicated. Refusals for space, capacity or a timestamp could do the same.

**Fix.** The log already refused an unknown producer's batch once before it judged it. `SequenceGaps` now does that for every gap: the first refusal is retriable, and the gap is final only if the same batch
returns before any lower one, with no unseen refusal in between. That needs no knowledge of why the earlier batch is missing. Refusing all queued requests together, as the finding proposed, would have covered only the election.

`ProducerTest` used to expect `OUT_OF_ORDER_SEQUENCE_NUMBER` at once. It now expects it at the retry, after a retriable error.

**K31**, a fatal "out of order sequence number" of librdkafka 2.0.2 under log node faults, was seen once and never again. It needs that error for a correct batch, and this was the one path found to it.

**Cost.** A producer whose gap is real learns so one retry later.

**Tests.** `ProducerTest.batchThatOvertakesARefusedOneIsRefusedRetriably`, `SequenceGapsTest`.

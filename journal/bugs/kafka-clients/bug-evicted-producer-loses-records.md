# A paused log node lost acknowledged records of a producer that had been idle

**Found by** a model tester, with default idempotent librdkafka producers that a shard had evicted after 10 idle minutes. 29 records were reported as delivered and
were not in the topic; 108 with `linger.ms=0`.

**Cause.** The log accepted any sequence from an evicted producer. If batch n was refused retriably and n+1 was already in flight, n+1 was appended. librdkafka takes that
success as proof that n is stored, and never retries it. Any retriable refusal could do this in 0.4.0. The refusal that prompts a metadata refresh made it likely.

**Fix.** An evicted producer's batch follows a gap like any other: `SequenceGaps` refuses it once, and accepts it if it returns before any lower one.
Since a wrong decision now loses data, the return must be on the same connection. Copies from a timed-out connection and its successor can reach a resumed node together.

**What failed.** The first version always refused, and the next model tester showed that this made the record late at 50 ms, without any fault: readers ignore a hold if all
producers that they know are steady. The refusal of a producer without a window now counts as irregular. So that plain use does not stall, the batch is accepted at once if
the term and the last other refusal are 5 minutes old. By then no default client has n waiting, here or at a former leader.

Two tests expected the immediate acceptance. They now expect one refusal first, and are otherwise unchanged.

**Cost.** In those 5 minutes, an evicted producer's first batch in each partition takes one retry, for which the watermark waits.

**Tests.** `ProducerTest.batchOfExpiredProducerDoesNotOvertakeARefusedOne`, `SequenceGapsTest`, `FaultEventsTest.refusalOfAProducerThatNoReaderKnowsIsIrregular`.

# A paused log node lost acknowledged records of a producer that had been idle

**Found by** a model tester, with default idempotent librdkafka producers that a shard had evicted after 10 idle minutes. 29 records were reported as delivered and
were not in the topic; 108 with `linger.ms=0`.

**Cause.** The log accepted any sequence from an evicted producer. If batch n was refused retriably and n+1 was already in flight, n+1 was appended. librdkafka takes that
success as proof that n is stored, and never retries it. Any retriable refusal could do this in 0.4.0. The refusal that prompts a metadata refresh made it likely.

**Fix.** An evicted producer's batch follows a gap like any other: `SequenceGaps` refuses it once, and accepts it if it returns before any lower one.
Since a wrong decision now loses data, the return must be on the same connection. Copies from a timed-out connection and its successor can reach a resumed node together.

Accepting at once when this leader has refused nothing lately was rejected: another node may have refused n, or may still hold it.

Two tests expected the immediate acceptance. They now expect one refusal first, and are otherwise unchanged.

**Cost.** An evicted producer's first batch in each partition takes one retry, for which the watermark waits.

**Tests.** `ProducerTest.batchOfExpiredProducerDoesNotOvertakeARefusedOne`, `SequenceGapsTest.copyOnAnotherConnectionIsNoRetry`.

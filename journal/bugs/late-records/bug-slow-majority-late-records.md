# slow-majority-late-records: an overtaken retry was late

**Found by** a model tester. With syncs of 1 to 2.5 s on two of three log nodes, a steady librdkafka producer without idempotence had up to 664 late records. Release 0.6.0 has it too.

**Cause.** A leader refuses batches after 2 s without a commit, and accepts them again after the next one. The refusals wait behind earlier responses, so newer batches are appended before their retries.
While all producers are steady, a reader follows their positions instead of the holds. That assumes retries in order.

**Fix.** A leader's refusal or loss of a batch without a sequence makes its topic irregular for 2.5 s, so the holds that are in effect apply. Readers and formats are unchanged.

**Cost.** With such a producer, results wait for `retry_timeout` after a refusal, and for the whole of a fault that has one.

**Test.** `RandomHandoverTest.overtakenRetriesOfASteadyProducerAreNotLate`.

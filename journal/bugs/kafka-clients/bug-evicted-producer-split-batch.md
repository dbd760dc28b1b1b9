# A forgotten producer's split batch was refused until it expired

**Found by** a model tester of the [fix for evicted producers](bug-evicted-producer-loses-records.md): 41 to 48 of 190 records were stored.

**Cause.** `BatchValidator` refused an oversized batch without telling `SequenceGaps`, which then accepted the next batch at once. The parts of the first preceded the new window.

**Fix.** Each refusal of the validator counts as one of the shard. It discards only that connection's pending gaps, since otherwise a stream of invalid batches would block other producers.

**Test.** `ProducerTest.batchOfExpiredProducerDoesNotOvertakeAnOversizedOne`.

package dev.gangway.log.fault;

/**
 * A batch whose sequence leaves no gap after its producer's last one in the partition.
 *
 * @param isDuplicate whether the shard already has the batch
 * @param changesPartition whether the producer has so far written to one other partition of the shard, and to no other
 * @param ageMs the log's clock minus the batch's timestamp, which an application may have set
 */
public record AcceptedBatch(
        ProducerClient client,
        long producerId,
        int partition,
        boolean isDuplicate,
        boolean changesPartition,
        long ageMs) {}

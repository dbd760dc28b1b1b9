package dev.gangway.simulation.client;

/**
 * The settings of one modelled producer.
 *
 * @param producerId also identifies its connections
 */
public record ProducerSettings(long producerId, String topic, Traffic traffic, long requestTimeoutMs) {
    /** What a producer sends. */
    public enum Traffic {
        /** A batch for every partition at short intervals, which makes the producer active. */
        STEADY,
        /** Frequent batches that skip partitions, so that the log flags the producer and reports its pauses. */
        SPARSE,
        /** Occasional bad records for single partitions. */
        IRREGULAR,
        /** Few records for any partition, with the stock retry backoff; see {@link FleetProducer}. */
        FLEET,
        /** Records from the past, as fast as the log accepts them. */
        HISTORICAL
    }
}

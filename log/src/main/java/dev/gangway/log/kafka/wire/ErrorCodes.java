package dev.gangway.log.kafka.wire;

import dev.gangway.log.node.PartitionService.Status;
import org.apache.kafka.common.protocol.Errors;

/** Translates the log's statuses into Kafka's errors. */
public final class ErrorCodes {
    private ErrorCodes() {}

    /** For a partition that the topology lists. If the service does not know it, it lives on other nodes. */
    public static Errors convertStatus(Status status) {
        return switch (status) {
            case OK -> Errors.NONE;
            case UNKNOWN_PARTITION, NOT_LEADER -> Errors.NOT_LEADER_OR_FOLLOWER;
            case NO_SPACE, NO_MEMORY, TOO_MANY_PRODUCERS -> Errors.KAFKA_STORAGE_ERROR;
            case OUT_OF_ORDER_SEQUENCE -> Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
            case DUPLICATE_SEQUENCE -> Errors.DUPLICATE_SEQUENCE_NUMBER;
            case STALE_PRODUCER_EPOCH -> Errors.INVALID_PRODUCER_EPOCH;
            case OFFSET_OUT_OF_RANGE -> Errors.OFFSET_OUT_OF_RANGE;
        };
    }
}

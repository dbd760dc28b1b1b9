package dev.gangway.protocol.control;

/** A consumer group's committed position in one partition. */
public record ConsumerOffset(int topicId, int partition, long offset, String metadata) {
    public static final int MAX_GROUP_ID_LENGTH = 255;
    public static final int MAX_METADATA_LENGTH = 4096;
}

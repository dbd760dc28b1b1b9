package dev.gangway.protocol.control;

/** A consumer group's committed position in one partition. */
public record ConsumerOffset(int topicId, int partition, long offset, String metadata) {}

package dev.gangway.protocol.cluster;

/** Each kind has its own shards and its own share of the disk. */
public enum TopicKind {
    /** Written by Kafka producers. */
    INPUT,
    /** Written by one job, read by Kafka consumers. */
    OUTPUT,
    /** Written and read by one job; hidden from Kafka clients. */
    CHANGELOG
}

package dev.gangway.log.replication;

/** A job has committed that it read one partition up to {@code offset}, so the shard had committed those records. */
public record ReadOffset(String jobName, int topicId, int partition, long offset) {}

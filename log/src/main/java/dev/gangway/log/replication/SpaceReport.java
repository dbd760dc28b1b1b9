package dev.gangway.log.replication;

/**
 * What a node's disk allows.
 *
 * @param inputShardLimitBytes the largest size of an input shard at which input stays within its share
 * @param outputShardLimitBytes the same for output shards
 * @param full whether the node has no space for more input
 */
public record SpaceReport(long inputShardLimitBytes, long outputShardLimitBytes, boolean full) {}

package dev.gangway.protocol.cluster;

import java.util.Map;

/**
 * Where one replica of an input or output shard ends. Later records are lost if the shard continues from it.
 *
 * @param endOffsets by topic id and partition, without the partitions that have had no batch
 */
public record InputEnd(int shardId, LogPosition position, Map<Integer, Map<Integer, Long>> endOffsets) {}

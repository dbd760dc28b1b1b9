package dev.gangway.protocol.cluster;

import dev.gangway.protocol.log.LogPosition;
import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import java.util.Map;

/**
 * Where one replica of a shard ends. Later records are lost if the shard continues from it.
 *
 * @param clockMs the log's clock at its last entry
 * @param startOffsets where the partitions begin if the loss of a sealed segment is accepted; otherwise 0 or absent
 * @param endOffsets by topic id and partition, without the partitions that have had no batch
 * @param lostSegmentsEndPosition the end of the newest lost segment, which {@code startOffsets} follow; otherwise 0
 * @param omitsOffsets whether both maps are empty for their size, until the coordinator requests them
 */
public record InputEnd(
        int shardId,
        LogPosition position,
        long clockMs,
        Map<Integer, Map<Integer, Long>> startOffsets,
        Map<Integer, Map<Integer, Long>> endOffsets,
        @Since(VersionRange.VERSION_8) long lostSegmentsEndPosition,
        @Since(VersionRange.VERSION_8) boolean omitsOffsets) {
    /** Whether {@code other} describes the same log, and so has the same offsets. */
    public boolean matchesEnd(InputEnd other) {
        return shardId == other.shardId
                && position.equals(other.position)
                && lostSegmentsEndPosition == other.lostSegmentsEndPosition;
    }
}

package dev.gangway.protocol.cluster;

import dev.gangway.protocol.log.LogPosition;

/**
 * What the coordinators know about one shard's log. No leader is elected from a log that ends before {@code position}.
 *
 * @param position the greatest committed position that any replica has reported
 * @param lossAcceptedEpoch the leader epoch in which the operator accepted a loss of data, or 0. The approval ends once
 *     {@code position} is in that epoch or a later one
 * @param offsetFloor the least offset of a new record in any partition; 0 until an accepted loss leaves a gap in the offsets
 */
public record RecordedPosition(int shardId, LogPosition position, long lossAcceptedEpoch, long offsetFloor) {
    public static RecordedPosition createInitial(int shardId) {
        return new RecordedPosition(shardId, LogPosition.NONE, 0, 0);
    }

    public RecordedPosition withPosition(LogPosition newPosition) {
        return new RecordedPosition(shardId, newPosition, lossAcceptedEpoch, offsetFloor);
    }
}

package dev.gangway.protocol.cluster;

import dev.gangway.protocol.log.LogPosition;
import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinators know about one shard's log. No leader is elected from a log that ends before {@code position}.
 *
 * @param position the greatest committed position that any replica has reported
 * @param lossAcceptedEpoch the leader epoch in which the operator accepted a loss of data, or 0. The approval ends once
 *     {@code position} is in that epoch or a later one
 * @param offsetFloor the least offset of a new record in any partition; 0 until an accepted loss leaves a gap in the offsets
 * @param acceptedLoss what the approval of {@code lossAcceptedEpoch} covers; null if it precedes cluster version 8
 */
public record RecordedPosition(
        int shardId,
        LogPosition position,
        long lossAcceptedEpoch,
        long offsetFloor,
        @Since(VersionRange.VERSION_8) @Nullable AcceptedLoss acceptedLoss) {
    public static RecordedPosition createInitial(int shardId) {
        return new RecordedPosition(shardId, LogPosition.NONE, 0, 0, null);
    }

    public RecordedPosition withPosition(LogPosition newPosition) {
        return new RecordedPosition(shardId, newPosition, lossAcceptedEpoch, offsetFloor, acceptedLoss);
    }

    public RecordedPosition withOffsetFloor(long newOffsetFloor) {
        return new RecordedPosition(shardId, position, lossAcceptedEpoch, newOffsetFloor, acceptedLoss);
    }
}

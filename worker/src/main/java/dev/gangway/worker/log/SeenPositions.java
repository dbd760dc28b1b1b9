package dev.gangway.worker.log;

import dev.gangway.protocol.control.NodeMessage.ShardPosition;
import dev.gangway.protocol.log.LogPosition;
import dev.gangway.protocol.log.LogResponse;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * How far each shard had committed in its last response to a member. Log nodes that fail together take the positions after
 * their last heartbeats with them, although the job's rows depend on those entries.
 */
public final class SeenPositions {
    private final IntObjectHashMap<LogPosition> positionsByShardId = new IntObjectHashMap<>();
    private final IntObjectHashMap<LogPosition> previousPositionsByShardId = new IntObjectHashMap<>();

    public void recordResponse(int shardId, LogResponse response) {
        LogPosition known = positionsByShardId.get(shardId);
        if (response.committed().compareTo(known == null ? LogPosition.NONE : known) > 0) {
            positionsByShardId.put(shardId, response.committed());
        }
    }

    /** {@link LogPosition#NONE} before the shard's first response. */
    LogPosition getPosition(int shardId) {
        return positionsByShardId.getOrDefault(shardId, LogPosition.NONE);
    }

    /** The positions that are the same as at the previous call. A shard that advances reports its own. */
    public List<ShardPosition> takeUnchanged() {
        List<ShardPosition> unchanged = new ArrayList<>();
        positionsByShardId.forEach((shardId, position) -> {
            LogPosition previous = previousPositionsByShardId.put(shardId, position);
            if (previous != null && previous.compareTo(position) == 0) {
                unchanged.add(new ShardPosition(shardId, position));
            }
        });
        return unchanged;
    }
}

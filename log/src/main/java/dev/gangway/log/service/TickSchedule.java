package dev.gangway.log.service;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;

/** Bounds the work of one tick on a node with many input shards that no job reads. */
final class TickSchedule {
    /** A pause of the node is an event of every shard, and thousands of syncs at once would cause the next pause. */
    private static final int EVENT_WRITERS_PER_TICK = 8;

    private static final int SHARDS_PER_TICK = 256;
    /** Keeps the interval of keep-alives well below the lag at which a follower is out of sync. */
    private static final int MAX_INTERVAL_TICKS = 4;

    private int lastWriterShardId;
    private long tickCount;

    void tickShards(NavigableMap<Integer, Shard> shardsById) {
        tickCount++;
        int intervalTicks = Math.min(MAX_INTERVAL_TICKS, 1 + shardsById.size() / SHARDS_PER_TICK);
        Set<Integer> eventWriterIds = selectEventWriters(shardsById);
        shardsById.forEach((shardId, shard) -> {
            boolean writesEvents = shard.isUsedByJob() || eventWriterIds.contains(shardId);
            if (writesEvents || (tickCount + shardId) % intervalTicks == 0) {
                shard.handleTick(writesEvents);
            }
        });
    }

    /** Round-robin. The other shards write their events only before a batch or a clock entry. */
    private Set<Integer> selectEventWriters(NavigableMap<Integer, Shard> shardsById) {
        Set<Integer> shardIds = new HashSet<>();
        for (Map<Integer, Shard> range :
                List.of(shardsById.tailMap(lastWriterShardId, false), shardsById.headMap(lastWriterShardId, true))) {
            for (Shard shard : range.values()) {
                if (shardIds.size() == EVENT_WRITERS_PER_TICK) {
                    return shardIds;
                } else if (shard.getInputWriter() != null) {
                    lastWriterShardId = shard.getInfo().id();
                    shardIds.add(lastWriterShardId);
                }
            }
        }
        return shardIds;
    }
}

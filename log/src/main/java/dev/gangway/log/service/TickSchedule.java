package dev.gangway.log.service;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;

/** Bounds the syncs of one tick on a node with many input shards that no job reads. */
final class TickSchedule {
    /** A pause of the node is an event of every shard, and thousands of syncs at once would cause the next pause. */
    private static final int EVENT_WRITERS_PER_TICK = 8;

    private int lastWriterShardId;

    void tickShards(NavigableMap<Integer, Shard> shardsById) {

        Set<Integer> eventWriterIds = selectEventWriters(shardsById);
        shardsById.forEach(
                (shardId, shard) -> shard.handleTick(shard.isUsedByJob() || eventWriterIds.contains(shardId)));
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

package dev.gangway.log.service;

import dev.gangway.log.storage.CommittedPositionsFile;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage.ShardPosition;
import dev.gangway.protocol.log.LogPosition;
import dev.gangway.runtime.Disk;
import dev.gangway.runtime.EventLoop;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The positions that this node has committed as a leader, and that the coordinators have not yet recorded. They are stored apart from
 * the segments, so the next process reports them even if every replica has lost those entries. No acknowledgement waits for the write.
 */
final class UnrecordedCommits {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnrecordedCommits.class);
    private static final long WRITE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final Disk disk;
    private final EventLoop loop;
    private final Map<Integer, LogPosition> positionsByShardId = new TreeMap<>();
    private final Map<Integer, LogPosition> recordedPositionsByShardId = new HashMap<>();
    private boolean writing;
    private boolean changed;

    UnrecordedCommits(Disk disk, EventLoop loop) {
        this.disk = disk;
        this.loop = loop;
    }

    /** Blocks: for startup only. */
    void loadPositions() throws IOException {
        CommittedPositionsFile.readPositions(disk)
                .forEach(stored -> positionsByShardId.put(stored.shardId(), stored.position()));
    }

    List<ShardPosition> listPositions() {
        return positionsByShardId.entrySet().stream()
                .map(entry -> new ShardPosition(entry.getKey(), entry.getValue()))
                .toList();
    }

    void applyAssignment(CoordinatorMessage.LogAssignment assignment) {
        recordedPositionsByShardId.clear();
        for (ShardInfo shard : assignment.topology().shards()) {
            recordedPositionsByShardId.put(shard.id(), LogPosition.NONE);
        }
        assignment
                .positions()
                .forEach(recorded -> recordedPositionsByShardId.put(recorded.shardId(), recorded.position()));
        positionsByShardId.entrySet().removeIf(entry -> !isUnrecorded(entry.getKey(), entry.getValue()));
    }

    void recordCommit(int shardId, LogPosition position) {
        if (isUnrecorded(shardId, position)
                && position.compareTo(positionsByShardId.getOrDefault(shardId, LogPosition.NONE)) > 0) {
            positionsByShardId.put(shardId, position);
            changed = true;
            writeChanges();
        }
    }

    private boolean isUnrecorded(int shardId, LogPosition position) {
        LogPosition recorded = recordedPositionsByShardId.get(shardId);
        return recorded != null && position.compareTo(recorded) > 0;
    }

    /** After an error, the next commit tries again. The replicas report a failed disk. */
    private void writeChanges() {
        if (writing || !changed) {
            return;
        }
        writing = true;
        changed = false;
        CommittedPositionsFile.writePositions(disk, listPositions(), error -> {
            if (error != null) {
                LOGGER.debug("Cannot write the committed positions: {}", error.toString());
            }
            loop.scheduleTask(WRITE_INTERVAL_NS, () -> {
                writing = false;
                writeChanges();
            });
        });
    }
}

package dev.gangway.log.retention;

import dev.gangway.log.node.NodeServices;
import dev.gangway.log.partition.RetentionSearch;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.replication.Leader;
import dev.gangway.log.replication.Replica;
import dev.gangway.log.replication.SpaceReport;
import dev.gangway.protocol.cluster.RetentionPin;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Drives retention for one replica: a {@link LogTrimmer} while it leads, and an {@link ErasureSchedule} always. */
public final class ShardRetention {
    private static final long INTERVAL_MS = 200;

    private final NodeServices services;
    private final Replica replica;
    private final long configuredSegmentBytes;
    private RetentionPolicy policy;
    private @Nullable LogTrimmer trimmer;
    private @Nullable ErasureSchedule erasure;
    private long unprocessedBytes;
    private long lastRunNs;

    public ShardRetention(NodeServices services, Replica replica, long configuredSegmentBytes) {
        this.services = services;
        this.replica = replica;
        this.configuredSegmentBytes = configuredSegmentBytes;
        policy = new RetentionPolicy(replica.getShard(), List.of(), List.of());
        lastRunNs = services.node().getNanoTime();
    }

    public void setPolicy(RetentionPolicy newPolicy) {
        policy = newPolicy;
        replica.setSegmentBytes(policy.limitSegmentBytes(
                configuredSegmentBytes, services.budget().getCapacityBytes()));
    }

    /** {@code leader} is null unless this node serves the shard. */
    public void handleTick(@Nullable Leader leader) {
        ShardStore store = replica.getStore();
        if (store == null || services.node().getElapsedMs(lastRunNs) < INTERVAL_MS) {
            return;
        }
        lastRunNs = services.node().getNanoTime();
        if (erasure == null || erasure.getStore() != store) {
            erasure = new ErasureSchedule(services, store);
        }
        erasure.eraseRecords(policy);
        if (policy.shard().kind() == TopicKind.INPUT) {
            long[] pinnedOffsets = policy.findPinnedOffsets(store.getState().getPartitions());
            unprocessedBytes =
                    store.getLog().getEndPosition() - new RetentionSearch(store).findFirstPosition(pinnedOffsets);
        } else if (policy.shard().kind() == TopicKind.CHANGELOG) {
            long processedThroughMs = policy.pins().stream()
                    .mapToLong(RetentionPin::processedThroughMs)
                    .reduce(Long.MAX_VALUE, Math::min);
            unprocessedBytes = new RetentionSearch(store).countBytesAfter(processedThroughMs);
        }
        if (leader == null) {
            trimmer = replica.getLeader() == null ? null : trimmer;
            return;
        }
        if (trimmer == null || trimmer.getLeader() != leader) {
            trimmer = new LogTrimmer(services, leader, () -> policy);
        }
        trimmer.enforceRetention(erasure.isOpenSegmentErasable());
    }

    /** The size of the segments from the first batch that a job has not processed. A changelog batch is processed with its rows. */
    public long getUnprocessedBytes() {
        return unprocessedBytes;
    }

    public List<SpaceReport.TopicSize> getTopicSizes() {
        return trimmer == null ? List.of() : trimmer.getTopicSizes();
    }
}

package dev.gangway.log.retention;

import dev.gangway.log.memory.MemoryPressure;
import dev.gangway.log.memory.ReplicaMemory;
import dev.gangway.log.node.NodeServices;
import dev.gangway.log.partition.PartitionTable;
import dev.gangway.log.partition.ProducerTable;
import dev.gangway.log.partition.RetentionSearch;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.replication.Leader;
import dev.gangway.log.replication.Replica;
import dev.gangway.log.replication.SpaceReport;
import dev.gangway.protocol.cluster.RetentionPin;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives retention for one replica: a {@link LogTrimmer} while it leads, and an {@link ErasureSchedule} always. */
public final class ShardRetention {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardRetention.class);
    private static final long INTERVAL_MS = 200;
    private static final long WARNING_INTERVAL_NS = TimeUnit.MINUTES.toNanos(5);

    private final NodeServices services;
    private final Replica replica;
    private final long configuredSegmentBytes;
    private RetentionPolicy policy;
    private @Nullable LogTrimmer trimmer;
    private @Nullable ErasureSchedule erasure;
    /** It caches the sizes of all segments, so it exists only while a pin has obsolete batches. */
    private @Nullable RetentionSearch obsoleteSearch;

    private long unprocessedBytes;
    private long obsoleteBytes;
    private long lastRunNs;
    private long nextWarningNs;

    public ShardRetention(NodeServices services, Replica replica, long configuredSegmentBytes) {
        this.services = services;
        this.replica = replica;
        this.configuredSegmentBytes = configuredSegmentBytes;
        policy = new RetentionPolicy(replica.getShard(), List.of(), List.of());
        lastRunNs = services.node().getNanoTime();
        nextWarningNs = lastRunNs;
    }

    public void setPolicy(RetentionPolicy newPolicy) {
        policy = newPolicy;
        updateSegmentBytes();
    }

    private void updateSegmentBytes() {
        ShardStore store = replica.getStore();
        replica.setSegmentBytes(policy.limitSegmentBytes(
                configuredSegmentBytes,
                services.budget().getCapacityBytes(),
                replica.getSizeBytes(),
                store == null ? 0 : store.getState().getSnapshotBytes()));
    }

    private void releaseMemory(ShardStore store) {
        MemoryPressure pressure =
                store.releaseMemory(services.clock().subtractElapsedMs(ProducerTable.IDLE_TIMEOUT_MS));
        replica.reportPressure(pressure);
        ReplicaMemory memory = store.getMemory();
        if (replica.findFullStructure() != null && services.node().getNanoTime() - nextWarningNs >= 0) {
            nextWarningNs = services.node().getNanoTime() + WARNING_INTERVAL_NS;
            LOGGER.warn(
                    "The heap is too small for shardId={} of topics={}, so it refuses batches: partitionBytes={} batchIndexBytes={} summaryBytes={} producerBytes={}",
                    policy.shard().id(),
                    policy.topics().stream().map(TopicInfo::name).toList(),
                    memory.partitions().getBytes(),
                    memory.batchIndex().getBytes(),
                    memory.summaries().getBytes(),
                    memory.producerTable().getBytes() + memory.producerMonitor().getBytes());
        }
    }

    /** {@code leader} is null unless this node serves the shard. */
    public void handleTick(@Nullable Leader leader) {
        ShardStore store = replica.getStore();
        if (store == null || services.node().getElapsedMs(lastRunNs) < INTERVAL_MS) {
            return;
        }
        lastRunNs = services.node().getNanoTime();
        updateSegmentBytes();
        releaseMemory(store);
        if (erasure == null || erasure.getStore() != store) {
            erasure = new ErasureSchedule(services, store);
            obsoleteSearch = null;
        }
        erasure.eraseRecords(policy);
        if (policy.shard().kind() == TopicKind.INPUT) {
            long[] offsets = policy.findUnprocessedOffsets(store.getState().getPartitions());
            unprocessedBytes = store.getLog().getEndPosition() - new RetentionSearch(store).findFirstPosition(offsets);
        } else if (policy.shard().kind() == TopicKind.CHANGELOG) {
            long processedThroughMs = policy.pins().stream()
                    .mapToLong(RetentionPin::processedThroughMs)
                    .reduce(Long.MAX_VALUE, Math::min);
            unprocessedBytes = new RetentionSearch(store).countBytesAfter(processedThroughMs);
            obsoleteBytes = countObsoleteBytes(store);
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

    /** Leaves out what no pin covers, since that is erased when space is short. */
    private long countObsoleteBytes(ShardStore store) {
        if (policy.pins().stream().allMatch(pin -> pin.obsoleteThroughMs() == null)
                || store.getIndex().getSegments().isEmpty()) {
            obsoleteSearch = null;
            return 0;
        }
        if (obsoleteSearch == null) {
            obsoleteSearch = new RetentionSearch(store);
        }
        PartitionTable partitions = store.getState().getPartitions();
        return obsoleteSearch.countBytesBetween(
                policy.findPinnedTimestamps(partitions), policy.findObsoleteTimestamps(partitions));
    }

    public long getObsoleteBytes() {
        return obsoleteBytes;
    }

    /** The size of the segments from the first batch that a job has not processed. A changelog batch is processed with its rows. */
    public long getUnprocessedBytes() {
        return unprocessedBytes;
    }

    public List<SpaceReport.TopicSize> getTopicSizes() {
        return trimmer == null ? List.of() : trimmer.getTopicSizes();
    }
}

package dev.gangway.log.service;

import dev.gangway.log.fault.ProducerClient;
import dev.gangway.log.fault.RecentHandoverCosts;
import dev.gangway.log.input.InputWriter;
import dev.gangway.log.node.NodeServices;
import dev.gangway.log.node.PartitionService.ProducedBatch;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.replication.Leader;
import dev.gangway.log.replication.ReadOffset;
import dev.gangway.log.replication.Replica;
import dev.gangway.log.replication.SpaceReport;
import dev.gangway.log.retention.RetentionPolicy;
import dev.gangway.log.retention.ShardRetention;
import dev.gangway.log.space.BudgetedShard;
import dev.gangway.log.storage.ShardFiles;
import dev.gangway.protocol.cluster.HandoverCost;
import dev.gangway.protocol.cluster.JobFence;
import dev.gangway.protocol.cluster.RetentionPin;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.protocol.wire.VersionRange;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One shard on this node: its replica, its topics, and the writer that exists while this node is the elected leader.
 */
final class Shard implements BudgetedShard {
    private static final long MAX_AVAILABLE_STALL_MS = 1_000;

    private final NodeServices services;
    private final Replica replica;
    private final Consumer<Shard> changeListener;
    private final WaitingRequests waitingRequests;
    private List<TopicInfo> topics = List.of();
    private final ShardRetention retention;
    private final ShardForwarding forwarding;
    private final RecentHandoverCosts handoverCosts = new RecentHandoverCosts();
    private @Nullable JobFence jobFence;
    private @Nullable Leader electedLeader;
    private @Nullable InputWriter inputWriter;
    private @Nullable JobWriter jobWriter;
    private @Nullable RecentAppends recentAppends;

    /** As of the last tick or commit: the check reads the clock, and a fetch would repeat it for every partition. */
    private boolean leaderResponsive;

    private boolean hasSpace = true;
    private long spaceCheckNs;
    private boolean usedByJob;
    private long notifiedBatchCount = -1;

    /** {@code changeListener} runs after each commit as leader, and after each change of role. */
    Shard(
            NodeServices services,
            ShardInfo info,
            ShardFiles files,
            long segmentBytes,
            boolean healthy,
            Consumer<Shard> changeListener) {
        this.services = services;
        this.changeListener = changeListener;
        waitingRequests = new WaitingRequests(services.node());
        replica = new Replica(services.node(), info, files, segmentBytes, healthy, this::handleChange);
        forwarding = new ShardForwarding(services, this);
        retention = new ShardRetention(services, replica, segmentBytes);
    }

    void applyAssignment(ShardInfo info, List<TopicInfo> shardTopics, List<RetentionPin> pins) {
        boolean isChanged = usedByJob || !info.equals(getInfo()) || !shardTopics.equals(topics);
        topics = shardTopics;
        usedByJob = info.kind() != TopicKind.INPUT || pins.stream().anyMatch(pin -> hasTopic(pin.topicId()));
        if (!isChanged && !usedByJob) {
            return;
        }
        replica.wakeUp();
        retention.setPolicy(new RetentionPolicy(info, shardTopics, pins));
        updateSpace();
        replica.setReadOffsets(listReadOffsets(pins));
        forwarding.applyAssignment(info);
        replica.applyAssignment(info, expectsForwarding());
    }

    private List<ReadOffset> listReadOffsets(List<RetentionPin> pins) {
        return pins.stream()
                .filter(pin -> pin.offsets().length > 0 && hasTopic(pin.topicId()))
                .flatMap(pin -> IntStream.range(0, pin.offsets().length)
                        .filter(partition -> hasPartition(pin.topicId(), partition))
                        .mapToObj(partition ->
                                new ReadOffset(pin.jobName(), pin.topicId(), partition, pin.offsets()[partition])))
                .toList();
    }

    private boolean hasTopic(int topicId) {
        for (TopicInfo topic : topics) {
            if (topic.id() == topicId) {
                return true;
            }
        }
        return false;
    }

    /** Ignores a fence that is older than the newest known one. */
    void applyFence(JobFence fence) {
        if (!fence.equals(jobFence) && (jobFence == null || fence.number() >= jobFence.number())) {
            jobFence = fence;
            handleChange();
        }
    }

    private void handleChange() {
        Leader leader = replica.getLeader();
        Leader elected = leader != null
                        && leader.isElected()
                        && !replica.isHandingOver()
                        && services.clock().isReady()
                ? leader
                : null;
        leaderResponsive = elected != null && elected.isResponsive();
        if (elected != electedLeader) {
            electedLeader = elected;
            boolean input = getInfo().kind() == TopicKind.INPUT;
            if (inputWriter != null) {
                inputWriter.close();
                inputWriter = null;
                forwarding.endTerm();
            }
            inputWriter = elected != null && input && !topics.isEmpty()
                    ? new InputWriter(
                            services,
                            elected,
                            topics.get(0),
                            getInfo().id(),
                            forwarding.startTerm(elected),
                            handoverCosts,
                            forwarding::awaitRetryAfterGap,
                            waitingRequests::retryRequests)
                    : null;
            jobWriter = elected != null && !input
                    ? new JobWriter(elected, getInfo().kind(), services.clock(), services.node()::getNanoTime)
                    : null;
            recentAppends = elected != null && getInfo().kind() != TopicKind.CHANGELOG
                    ? new RecentAppends(elected.getStore(), services.node().getNanoTime())
                    : null;
        }
        if (jobWriter != null && jobFence != null && getServingLeader() != null) {
            jobWriter.applyFence(jobFence);
        }
        waitingRequests.retryRequests();
        changeListener.accept(this);
    }

    /** {@code cacheLimitBytes} applies to a leader; a follower caches only what it has not yet written. */
    void setCacheLimitBytes(long cacheLimitBytes) {
        ShardStore store = replica.getStore();
        if (store != null) {
            store.getLog().setCacheLimitBytes(replica.getLeader() == null ? 0 : cacheLimitBytes);
        }
    }

    /** See {@link InputWriter#handleTick} for {@code writesEvents}. */
    void handleTick(boolean writesEvents) {
        replica.handleTick();
        if (replica.getLeader() != null) {
            handleChange();
        }
        waitingRequests.expireRequests();
        if (inputWriter != null) {
            inputWriter.handleTick(writesEvents, usedByJob);
        }
        if (recentAppends != null) {
            recentAppends.handleTick(services.node().getNanoTime());
        }
        retention.handleTick(getServingLeader());
        updateSpace();
    }

    /** Whether a tick has nothing to do but to check retention and to scrub. */
    boolean isIdle() {
        return !usedByJob
                && waitingRequests.isEmpty()
                && replica.isSettled()
                && (replica.getLeader() == null || leaderResponsive);
    }

    private void updateSpace() {
        spaceCheckNs = services.node().getNanoTime();
        hasSpace = topics.isEmpty()
                || services.hasSpace(
                        getInfo(),
                        report -> getInfo().kind() == TopicKind.INPUT
                                ? report.refusedTopicIds()
                                        .contains(topics.get(0).id())
                                : report.refusedShardIds().contains(getInfo().id()));
    }

    void appendOrRefuse(long connectionId, ProducerClient client, int topicId, List<ProducedBatch> batches) {
        Leader leader = getServingLeader();
        if (leader == null
                || inputWriter == null
                || !leader.hasCapacity()
                || !admitTimestamp(leader, batches.get(0).data())) {
            refuseBatches(connectionId, topicId, batches, Status.NOT_LEADER);
        } else if (!hasSpace() || !admitInput(topicId, batches)) {
            refuseBatches(connectionId, topicId, batches, Status.NO_SPACE);
        } else if (leader.getMemoryLimits().isIndexFull()) {
            refuseBatches(connectionId, topicId, batches, Status.NO_MEMORY);
        } else {
            inputWriter.appendBatches(connectionId, client, batches);
        }
    }

    void refuseBatches(long connectionId, int topicId, List<ProducedBatch> batches, Status status) {
        // At another leader, the retry has another connection, which no reader takes for a steady producer.
        if (inputWriter != null && !batches.get(0).isIdempotent()) {
            services.faults().recordUnorderedRetry(topicId);
        }
        services.refuseBatches(connectionId, topicId, batches, status);
        if (inputWriter != null) {
            inputWriter.getSequenceGaps().forgetRefusals();
        }
    }

    /** Whether a change of the leader is in progress whose previous leader will probably forward its requests. */
    boolean expectsForwarding() {
        return services.faults().getHandovers().isPending(getInfo().id());
    }

    /** A client has used the shard, and would make a change of its leader cost {@code cost}. */
    void recordClient(HandoverCost cost) {
        handoverCosts.recordClient(cost, services.node().getNanoTime());
    }

    /** See {@code ShardReport.handoverCost}. */
    @Nullable
    HandoverCost findHandoverCost() {
        if (!usedByJob
                || replica.getLeader() == null
                || !services.node().getTopology().supportsVersion(VersionRange.VERSION_8)) {
            return null;
        }
        HandoverCost cost = handoverCosts.findMaxCost(services.node().getNanoTime());
        return inputWriter == null ? cost : forwarding.findInputCost(inputWriter, cost);
    }

    ShardForwarding getForwarding() {
        return forwarding;
    }

    /** See {@code LogClock.admitTimestamp}. */
    private boolean admitTimestamp(Leader leader, ByteBuf batch) {
        return services.clock()
                .admitTimestamp(
                        batch.getLong(batch.readerIndex() + RecordBatches.MAX_TIMESTAMP_OFFSET),
                        leader.getStore().getState().getClockMs());
    }

    boolean isUsedByJob() {
        return usedByJob;
    }

    @Override
    public long getUnprocessedBytes() {
        return retention.getUnprocessedBytes();
    }

    @Override
    public long getObsoleteBytes() {
        return retention.getObsoleteBytes();
    }

    @Override
    public List<SpaceReport.TopicSize> getTopicSizes() {
        return retention.getTopicSizes();
    }

    /** Whether the visible batches or the serving leadership have changed since the last call. */
    boolean pollVisibleChange() {
        Leader leader = getServingLeader();
        long batchCount = leader == null ? -1 : leader.getStore().getIndex().getBatchCount();
        boolean changed = batchCount != notifiedBatchCount;
        notifiedBatchCount = batchCount;
        return changed;
    }

    void close() {
        replica.close();
        forwarding.close();
        waitingRequests.rejectRequests();
    }

    /** Null unless this node is the elected leader and a majority answers it. */
    @Nullable
    Leader getServingLeader() {
        return leaderResponsive && electedLeader != null && electedLeader.isElected() ? electedLeader : null;
    }

    /** Whether this node is in an election that will probably finish soon. */
    boolean isBecomingLeader() {
        return electedLeader == null && replica.isAppointedLeader();
    }

    /** Whether this is an input shard that accepts batches, space permitting, and commits them. */
    boolean isAvailableToProducers() {
        Leader leader = getServingLeader();
        return inputWriter != null
                && leader != null
                && leader.hasCapacity()
                && leader.getStalledMs() < MAX_AVAILABLE_STALL_MS;
    }

    boolean hasPartition(int topicId, int partition) {
        for (TopicInfo topic : topics) {
            if (topic.id() == topicId) {
                return topic.isInShard(partition, getInfo().id());
            }
        }
        return false;
    }

    /** Whether a majority of the replicas has space for this shard's input topic or job. */
    boolean hasSpace() {
        if (services.node().getElapsedMs(spaceCheckNs) > NodeServices.TICK_MS) {
            updateSpace();
        }
        return hasSpace;
    }

    /** Whether {@code batches} fit into the topic's retry allowance, if it has one. If so, they count as appended. */
    private boolean admitInput(int topicId, List<ProducedBatch> batches) {
        return services.budget()
                .admitInput(
                        topicId,
                        () -> batches.stream()
                                .mapToLong(batch -> batch.data().readableBytes())
                                .sum());
    }

    /** Whether the job may append {@code byteCount} bytes now. If so, they count as appended. */
    boolean admitAppend(int byteCount) {
        return hasSpace
                && services.budget()
                        .getAppendLimiter()
                        .admitAppend(
                                getInfo().jobId(),
                                byteCount,
                                services.node().getTopology().nodes().size(),
                                requiredBytes -> services.hasSpace(
                                        getInfo(), report -> report.availableBytes() < requiredBytes));
    }

    @Nullable
    InputWriter getInputWriter() {
        return inputWriter;
    }

    @Nullable
    JobWriter getJobWriter() {
        return jobWriter;
    }

    /** Null unless this node is the elected leader of a shard that consumers read. */
    @Nullable
    RecentAppends getRecentAppends() {
        return recentAppends;
    }

    void submitRequest(WaitingRequests.Request request) {
        replica.wakeUp();
        waitingRequests.submitRequest(request);
    }

    @Override
    public List<TopicInfo> getTopics() {
        return topics;
    }

    @Override
    public Replica getReplica() {
        return replica;
    }

    @Override
    public ShardInfo getInfo() {
        return replica.getShard();
    }
}

package dev.gangway.log.retention;

import dev.gangway.log.node.NodeServices;
import dev.gangway.log.partition.ClockCursor;
import dev.gangway.log.partition.LogStart;
import dev.gangway.log.partition.PartitionBounds;
import dev.gangway.log.partition.PartitionTable;
import dev.gangway.log.partition.RetentionSearch;
import dev.gangway.log.partition.SegmentIndex;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.replication.Leader;
import dev.gangway.log.replication.SpaceReport;
import dev.gangway.log.storage.EntryType;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.wire.VersionRange;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies retention to a shard during one term.
 *
 * <ol>
 *   <li>For each partition, find the position before which its batches are past their topic's time or size limit.
 *   <li>Raise the partition's start offset over those batches, but not over a pin. Corrections follow their rows.
 *   <li>Drop the leading segments that have no batch left, and append both results in a {@code TRIM} entry.
 * </ol>
 *
 * A changelog loses the leading segments that no pin covers. One stage's pin keeps the batches of all stages there, so its start
 * offsets pass the others' while its replicas lack space. That costs the rewrite of those segments.
 */
final class LogTrimmer {
    /** Each {@code TRIM} costs a sync. A change of the {@link PassTrigger} starts a pass earlier. */
    private static final long PASS_INTERVAL_MS = 3_000;

    private final NodeServices services;
    private final Leader leader;
    private final ShardStore store;
    private final Supplier<RetentionPolicy> policySupplier;
    private final RetentionSearch search;
    private final Map<Integer, ClockCursor> cursorsByTopicId = new HashMap<>();
    private final Map<Integer, TopicSizeLimit> sizeLimitsByTopicId = new HashMap<>();
    private List<SpaceReport.TopicSize> topicSizes = List.of();
    private long passStartNs;
    private @Nullable PassTrigger passTrigger;
    private int pendingSearchCount;

    /** A new segment counts, so that a fast shard stays near its size limit. */
    private record PassTrigger(long openSegmentBase, List<TopicInfo> topics, int pinCount) {}

    LogTrimmer(NodeServices services, Leader leader, Supplier<RetentionPolicy> policySupplier) {
        this.services = services;
        this.leader = leader;
        this.policySupplier = policySupplier;
        store = leader.getStore();
        search = new RetentionSearch(store);
    }

    /** Appends nothing while the previous {@code TRIM} or segment start is uncommitted. */
    void enforceRetention(boolean openSegmentErasable) {
        RetentionPolicy policy = policySupplier.get();
        if (pendingSearchCount > 0 || policy.topics().isEmpty() || !store.isIndexCurrent()) {
            return;
        }
        SegmentIndex openSegment = store.getIndex().getOpenSegment();
        PassTrigger trigger = new PassTrigger(
                openSegment.getBasePosition(), policy.topics(), policy.pins().size());
        if ((openSegmentErasable && maySealForErasure()) || isOpenSegmentOld(policy)) {
            leader.rollSegment();
        } else if (policy.shard().kind() == TopicKind.CHANGELOG) {
            trimChangelog(policy);
        } else if (!trigger.equals(passTrigger) || services.node().getElapsedMs(passStartNs) >= PASS_INTERVAL_MS) {
            passTrigger = trigger;
            passStartNs = services.node().getNanoTime();
            findExpiredPositions(policy);
        }
    }

    /** Another topic may keep each segment and its summary for days, and a full pool would stop the job for as long. */
    private boolean maySealForErasure() {
        return !store.getMemory().summaries().isScarce()
                || store.getIndex().getOpenSegment().getFirstBatchClockMs()
                        <= services.clock().getTimeMs() - RetentionPolicy.MAX_SEGMENT_MS;
    }

    /** Sealing by age saves the rewrite of a segment with expired records, but costs a summary. A changelog is rarely rewritten. */
    private boolean isOpenSegmentOld(RetentionPolicy policy) {
        if (policy.shard().kind() != TopicKind.CHANGELOG
                && store.getMemory().summaries().isScarce()) {
            return false;
        }
        long nowMs = services.clock().getTimeMs();
        // The clock of a new shard is 0.
        long oldestClockMs = store.getIndex().getSegments().get(0).getEndClockMs();
        long retainedMs = oldestClockMs == 0 ? 0 : nowMs - oldestClockMs;
        return store.getIndex().getOpenSegment().getFirstBatchClockMs() <= nowMs - policy.getSegmentMs(retainedMs);
    }

    Leader getLeader() {
        return leader;
    }

    /** What the topics with a limit for the whole topic had in this shard at the last pass. */
    List<SpaceReport.TopicSize> getTopicSizes() {
        return topicSizes;
    }

    private void trimChangelog(RetentionPolicy policy) {
        long[] pinnedTimestampsMs = policy.findPinnedTimestamps(store.getState().getPartitions());
        List<SegmentIndex> segments = store.getIndex().getSegments();
        int trimCount = countLeadingSegments(index -> IntStream.range(0, pinnedTimestampsMs.length)
                .allMatch(ordinal ->
                        segments.get(index).getEndBounds().getMaxTimestampMs(ordinal) <= pinnedTimestampsMs[ordinal]));
        SegmentIndex first = segments.get(trimCount);
        LogStart old = store.getState().getLogStart();
        boolean dropsSegments = trimCount > 0 && first.getBasePosition() > old.indexPosition();
        boolean needsSpace = services.node().getElapsedMs(passStartNs) >= PASS_INTERVAL_MS && lacksSpace(policy);
        if (!dropsSegments && !needsSpace) {
            return;
        }
        PartitionBounds bounds = old.bounds().copyBounds();
        boolean raised = false;
        int[] pinningOrdinals = policy.findPinningOrdinals(store.getState().getPartitions());
        for (int ordinal = 0; ordinal < pinnedTimestampsMs.length; ordinal++) {
            int segmentCount = needsSpace
                    ? search.countSegmentsThrough(pinningOrdinals[ordinal], pinnedTimestampsMs[ordinal])
                    : trimCount;
            raised |= segmentCount > 0
                    && bounds.raiseTo(ordinal, segments.get(segmentCount - 1).getEndBounds());
        }
        if (needsSpace) {
            passStartNs = services.node().getNanoTime();
        }
        if (dropsSegments) {
            appendTrim(first.getBasePosition(), first.getDataPosition(), bounds);
        } else if (raised) {
            appendTrim(old.indexPosition(), old.dataPosition(), bounds);
        }
    }

    /** A leader of release 0.6.0 would lower a changelog's start offsets to its first segment again. */
    private boolean lacksSpace(RetentionPolicy policy) {
        return services.node().getTopology().supportsVersion(VersionRange.VERSION_8)
                && !services.hasSpace(policy.shard(), SpaceReport::hasRefusal);
    }

    private void findExpiredPositions(RetentionPolicy policy) {
        PartitionTable partitions = store.getState().getPartitions();
        // The ordinals that keep this value are those of deleted topics.
        long[] positions = new long[partitions.getOrdinalCount()];
        Arrays.fill(positions, Long.MAX_VALUE);
        Runnable nextStep = () -> findStartOffsets(policy, positions);
        List<SpaceReport.TopicSize> sizes = new ArrayList<>();
        pendingSearchCount++;
        for (TopicInfo topic : policy.topics()) {
            int[] ordinals = partitions.listOrdinals(topic.id());
            Arrays.stream(ordinals).forEach(ordinal -> positions[ordinal] = 0);
            cursorsByTopicId
                    .computeIfAbsent(topic.id(), topicId -> new ClockCursor(store))
                    .findPosition(
                            services.clock().subtractElapsedMs(topic.retentionMs()),
                            startSearch(positions, ordinals, nextStep));
            // Release 0.6.0 has accepted a size limit for corrections.
            if (topic.retentionBytes() != TopicInfo.UNLIMITED
                    && policy.listRowTopics(topic).isEmpty()) {
                TopicSizeLimit limit =
                        sizeLimitsByTopicId.computeIfAbsent(topic.id(), topicId -> new TopicSizeLimit(store, search));
                SpaceReport.TopicSize size =
                        limit.measureSize(topic, policy.shard().id(), ordinals);
                sizes.add(size);
                limit.findPositions(
                        topic.retentionBytes(),
                        ordinals,
                        size,
                        services.findOtherShardSizes(topic.id(), size.shardId()),
                        () -> startSearch(positions, ordinals, nextStep));
            }
            for (int index = 0;
                    topic.partitionRetentionBytes() != TopicInfo.UNLIMITED && index < ordinals.length;
                    index++) {
                int[] ordinal = {ordinals[index]};
                search.findSizePosition(
                        ordinal, topic.partitionRetentionBytes(), startSearch(positions, ordinal, nextStep));
            }
        }
        topicSizes = sizes;
        finishSearch(nextStep);
    }

    private LongConsumer startSearch(long[] positions, int[] ordinals, Runnable nextStep) {
        pendingSearchCount++;
        return position -> {
            Arrays.stream(ordinals).forEach(ordinal -> positions[ordinal] = Math.max(positions[ordinal], position));
            finishSearch(nextStep);
        };
    }

    private void finishSearch(Runnable nextStep) {
        if (--pendingSearchCount == 0 && leader.isElected()) {
            nextStep.run();
        }
    }

    private void findStartOffsets(RetentionPolicy policy, long[] positions) {
        long[] pinnedOffsets = policy.findPinnedOffsets(store.getState().getPartitions());
        PartitionBounds bounds = store.getState().getLogStart().bounds().copyBounds();
        Runnable nextStep = () -> {
            if (policySupplier.get().topics().equals(policy.topics())) {
                trimTopics(policySupplier.get(), bounds, positions);
            }
        };
        pendingSearchCount++;
        for (int ordinal = 0; ordinal < positions.length; ordinal++) {
            pendingSearchCount++;
            search.addExpiredBatches(
                    bounds, ordinal, positions[ordinal], pinnedOffsets[ordinal], () -> finishSearch(nextStep));
        }
        finishSearch(nextStep);
    }

    /** Checks the pins again, since a job may have been submitted during the searches. */
    private void trimTopics(RetentionPolicy policy, PartitionBounds expiredBounds, long[] positions) {
        long[] pinnedOffsets = policy.findPinnedOffsets(store.getState().getPartitions());
        PartitionBounds bounds = store.getState().getLogStart().bounds().copyBounds();
        boolean raised = false;
        for (int ordinal = 0; ordinal < pinnedOffsets.length; ordinal++) {
            raised |= expiredBounds.getEndOffset(ordinal) <= pinnedOffsets[ordinal]
                    && bounds.raiseTo(ordinal, expiredBounds);
        }
        for (TopicInfo topic : policy.topics()) {
            raised |= policy.expiresWithRows(topic)
                    && trimCorrections(topic, policy.listRowTopics(topic), positions, bounds);
        }
        long[] startOffsets = IntStream.range(0, pinnedOffsets.length)
                .mapToLong(bounds::getEndOffset)
                .toArray();
        long[] neededOffsets = IntStream.range(0, pinnedOffsets.length)
                .mapToLong(ordinal -> Math.max(pinnedOffsets[ordinal], startOffsets[ordinal]))
                .toArray();
        long expiredClockMs = services.clock().subtractElapsedMs(policy.getLongestRetentionMs());
        List<SegmentIndex> segments = store.getIndex().getSegments();
        // A replay needs the log events before a pinned batch, and those after the last batch until they expire.
        int trimCount = countLeadingSegments(
                index -> !segments.get(index).getEndBounds().exceedsAny(startOffsets)
                        && !segments.get(index + 1).getEndBounds().exceedsAny(neededOffsets)
                        && (policy.pins().isEmpty()
                                || segments.get(index).getEndClockMs() <= expiredClockMs
                                || !bounds.hasSameOffsets(segments.get(index).getEndBounds())));
        // A segment that stores batches of a later index stays whole, so that every replica erases its other batches.
        long dataPosition = segments.get(trimCount).getDataPosition();
        int deletedCount = Math.min(
                trimCount, countLeadingSegments(index -> segments.get(index).getEndPosition() <= dataPosition));
        LogStart old = store.getState().getLogStart();
        long startPosition = deletedCount == 0 ? 0 : segments.get(deletedCount).getBasePosition();
        if (raised || startPosition > old.dataPosition()) {
            appendTrim(
                    Math.max(old.indexPosition(), startPosition), Math.max(old.dataPosition(), startPosition), bounds);
        }
    }

    /**
     * Raises {@code bounds} over the corrections that precede every row within them, and returns whether there were any. A correction
     * may insert a row, so it also stays as long as any row at its position would. {@code positions} has that limit by ordinal.
     */
    private boolean trimCorrections(
            TopicInfo topic, List<TopicInfo> rowTopics, long[] positions, PartitionBounds bounds) {
        PartitionTable partitions = store.getState().getPartitions();
        long expiredPosition = rowTopics.stream()
                .mapToLong(rows -> Arrays.stream(partitions.listOrdinals(rows.id()))
                        .filter(ordinal -> ordinal < positions.length)
                        .mapToLong(ordinal -> positions[ordinal])
                        .min()
                        .orElse(0))
                .min()
                .orElse(0);
        List<SegmentIndex> segments = store.getIndex().getSegments();
        int expiredCount = countLeadingSegments(index -> segments.get(index).getEndPosition() <= expiredPosition);
        boolean raised = false;
        for (int ordinal : partitions.listOrdinals(topic.id())) {
            int segmentCount = expiredCount;
            for (TopicInfo rows : rowTopics) {
                int rowOrdinal = partitions.findOrdinal(rows.id(), partitions.getPartition(ordinal));
                if (bounds.getEndOffset(rowOrdinal) < store.getIndex().getEndOffset(rowOrdinal)) {
                    // Lagging rows follow their corrections in the log. No retained row is older than a deleted one.
                    long deletedThroughMs = Math.max(0, bounds.getMaxTimestampMs(rowOrdinal));
                    segmentCount = Math.min(segmentCount, search.countSegmentsThrough(ordinal, deletedThroughMs - 1));
                }
            }
            raised |= segmentCount > 0
                    && bounds.raiseTo(ordinal, segments.get(segmentCount - 1).getEndBounds());
        }
        return raised;
    }

    private int countLeadingSegments(IntPredicate removable) {
        return (int) IntStream.range(0, store.getIndex().getSegments().size() - 1)
                .takeWhile(removable)
                .count();
    }

    private void appendTrim(long indexPosition, long dataPosition, PartitionBounds bounds) {
        ByteBuf entry = leader.allocateEntry(EntryType.TRIM, 256);
        new LogStart(indexPosition, dataPosition, bounds).writeTo(entry);
        leader.appendEntry(entry);
    }
}

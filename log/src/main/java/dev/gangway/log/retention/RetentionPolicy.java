package dev.gangway.log.retention;

import dev.gangway.log.partition.PartitionTable;
import dev.gangway.protocol.cluster.RetentionPin;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What the retention settings of a shard's topics, and the pins of jobs, mean for its partitions and segments. */
public record RetentionPolicy(ShardInfo shard, List<TopicInfo> topics, List<RetentionPin> pins) {
    private static final int MIN_SEGMENTS_PER_LIMIT = 8;
    private static final int MIN_SEGMENTS_PER_DISK = 64;
    private static final int MIN_SEGMENTS_PER_HISTORY = 64;
    private static final int MAX_SEGMENTS_PER_RETAINED_LOG = 32;
    private static final int MIN_SNAPSHOTS_PER_SEGMENT = 4;
    private static final long MIN_SEGMENT_BYTES = 64 << 10;
    private static final long MIN_SEGMENT_MS = 1_000;
    static final long MAX_SEGMENT_MS = TimeUnit.HOURS.toMillis(1);
    private static final long CHANGELOG_SEGMENT_MS = TimeUnit.MINUTES.toMillis(1);
    private static final long MIN_ERASE_DELAY_MS = 5_000;
    private static final long MAX_ERASE_DELAY_MS = TimeUnit.MINUTES.toMillis(5);

    public RetentionPolicy {
        Set<Integer> topicIds = topics.stream().map(TopicInfo::id).collect(Collectors.toSet());
        pins = pins.stream().filter(pin -> topicIds.contains(pin.topicId())).toList();
    }

    /** The topics whose rows {@code topic} corrects, as far as they exist. */
    List<TopicInfo> listRowTopics(TopicInfo topic) {
        return topics.stream()
                .filter(rows -> topic.rowTopics().contains(rows.name()))
                .toList();
    }

    /** Whether {@code topic} has corrections that expire with rows of a limited size. It does not if it was given a longer retention. */
    boolean expiresWithRows(TopicInfo topic) {
        List<TopicInfo> rowTopics = listRowTopics(topic);
        return rowTopics.stream().anyMatch(rows -> getSizeLimitBytes(rows) != Long.MAX_VALUE)
                && rowTopics.stream().anyMatch(rows -> rows.retentionMs() >= topic.retentionMs());
    }

    /** By ordinal, the first offset that a job needs, or {@link Long#MAX_VALUE}. */
    long[] findPinnedOffsets(PartitionTable partitions) {
        return findLowestOffsets(partitions, RetentionPin::offsets);
    }

    /** As {@link #findPinnedOffsets}, without the input that is only kept for a read-back. */
    long[] findUnprocessedOffsets(PartitionTable partitions) {
        return findLowestOffsets(
                partitions, pin -> Objects.requireNonNullElse(pin.unprocessedOffsets(), pin.offsets()));
    }

    private long[] findLowestOffsets(PartitionTable partitions, Function<RetentionPin, long[]> offsetsOfPin) {
        long[] offsets = new long[partitions.getOrdinalCount()];
        Arrays.fill(offsets, Long.MAX_VALUE);
        forEachPinnedOrdinal(partitions, (pin, partition, ordinal) -> {
            long[] pinOffsets = offsetsOfPin.apply(pin);
            offsets[ordinal] =
                    Math.min(offsets[ordinal], partition < pinOffsets.length ? Math.max(0, pinOffsets[partition]) : 0);
        });
        return offsets;
    }

    /** By ordinal of a changelog, the timestamp above which a job needs the batches, or {@link Long#MAX_VALUE}. */
    long[] findPinnedTimestamps(PartitionTable partitions) {
        return findLowestTimestamps(partitions, RetentionPin::afterTimestampMs);
    }

    /** As {@link #findPinnedTimestamps}, once the job's updates have taken effect. */
    long[] findObsoleteTimestamps(PartitionTable partitions) {
        return findLowestTimestamps(
                partitions, pin -> Objects.requireNonNullElse(pin.obsoleteThroughMs(), pin.afterTimestampMs()));
    }

    private long[] findLowestTimestamps(PartitionTable partitions, ToLongFunction<RetentionPin> timestampOfPin) {
        long[] timestampsMs = new long[partitions.getOrdinalCount()];
        Arrays.fill(timestampsMs, Long.MAX_VALUE);
        forEachPinnedOrdinal(
                partitions,
                (pin, partition, ordinal) ->
                        timestampsMs[ordinal] = Math.min(timestampsMs[ordinal], timestampOfPin.applyAsLong(pin)));
        return timestampsMs;
    }

    private interface PinVisitor {
        void visitOrdinal(RetentionPin pin, int partition, int ordinal);
    }

    /**
     * By ordinal of a changelog, that of the batches which decide what it keeps. Chunks and manifests stay with the batches of
     * their key group, since a chunk's timestamp is only an address.
     */
    int[] findPinningOrdinals(PartitionTable partitions) {
        int[] ordinals = IntStream.range(0, partitions.getOrdinalCount()).toArray();
        for (TopicInfo topic : topics) {
            for (int ordinal : partitions.listOrdinals(topic.id())) {
                int keyGroup = partitions.getPartition(ordinal) % topic.partitionCount();
                int batchOrdinal = partitions.findOrdinal(topic.id(), keyGroup);
                ordinals[ordinal] = batchOrdinal == PartitionTable.NO_ORDINAL ? ordinal : batchOrdinal;
            }
        }
        return ordinals;
    }

    private void forEachPinnedOrdinal(PartitionTable partitions, PinVisitor visitor) {
        for (RetentionPin pin : pins) {
            for (int ordinal : partitions.listOrdinals(pin.topicId())) {
                visitor.visitOrdinal(pin, partitions.getPartition(ordinal), ordinal);
            }
        }
    }

    /**
     * By ordinal, how long an expired record waits before it is erased. Most segments expire whole in that time, which
     * saves the rewrite.
     */
    long[] findEraseDelaysMs(PartitionTable partitions) {
        long[] delaysMs = new long[partitions.getOrdinalCount()];
        Arrays.fill(delaysMs, MIN_ERASE_DELAY_MS);
        for (TopicInfo topic : topics) {
            boolean expiresByTime = topic.kind() != TopicKind.CHANGELOG
                    && getSizeLimitBytes(topic) == Long.MAX_VALUE
                    && !expiresWithRows(topic);
            long delayMs = expiresByTime ? topic.retentionMs() / MIN_SEGMENTS_PER_LIMIT : 0;
            for (int ordinal : partitions.listOrdinals(topic.id())) {
                delaysMs[ordinal] = Math.max(MIN_ERASE_DELAY_MS, Math.min(MAX_ERASE_DELAY_MS, delayMs));
            }
        }
        return delaysMs;
    }

    /**
     * The segment size at which one segment is a small part of the topics' size limits and of the disk. Each segment costs a
     * summary and a snapshot, so it grows with the snapshot, and with a log that pins keep above the limits.
     */
    long limitSegmentBytes(long configuredBytes, long capacityBytes, long retainedBytes, long snapshotBytes) {
        long limitBytes = (long) topics.stream()
                .filter(topic -> !expiresWithRows(topic))
                .mapToDouble(RetentionPolicy::getSizeLimitBytes)
                .sum();
        long preferredBytes = Math.max(
                limitBytes / MIN_SEGMENTS_PER_LIMIT,
                Math.max(retainedBytes / MAX_SEGMENTS_PER_RETAINED_LOG, snapshotBytes * MIN_SNAPSHOTS_PER_SEGMENT));
        return Math.min(
                configuredBytes,
                Math.max(MIN_SEGMENT_BYTES, Math.min(preferredBytes, capacityBytes / MIN_SEGMENTS_PER_DISK)));
    }

    /** About the most that {@code topic} retains in one shard. */
    private static long getSizeLimitBytes(TopicInfo topic) {
        double topicBytes = Math.min(
                topic.retentionBytes() == TopicInfo.UNLIMITED ? Double.MAX_VALUE : (double) topic.retentionBytes(),
                topic.partitionRetentionBytes() == TopicInfo.UNLIMITED
                        ? Double.MAX_VALUE
                        : (double) topic.partitionRetentionBytes() * topic.partitionCount());
        return (long) (topicBytes / topic.shardIds().size());
    }

    /**
     * How long after its first batch a segment is sealed.
     *
     * @param retainedMs the age of the oldest segment's end, which pins may keep above the retention
     */
    long getSegmentMs(long retainedMs) {
        long preferredMs =
                Math.max(getLongestRetentionMs() / MIN_SEGMENTS_PER_LIMIT, retainedMs / MAX_SEGMENTS_PER_RETAINED_LOG);
        return shard.kind() == TopicKind.CHANGELOG
                ? computeChangelogSegmentMs()
                : Math.min(MAX_SEGMENT_MS, Math.max(MIN_SEGMENT_MS, preferredMs));
    }

    /** Each segment's summary stays in memory, so a long history gets longer segments. */
    private long computeChangelogSegmentMs() {
        long historyMs = pins.stream()
                .filter(pin -> pin.processedThroughMs() != Long.MAX_VALUE)
                .mapToLong(pin -> pin.processedThroughMs() - pin.afterTimestampMs())
                .reduce(0, Math::max);
        return Math.max(CHANGELOG_SEGMENT_MS, Math.min(MAX_SEGMENT_MS, historyMs / MIN_SEGMENTS_PER_HISTORY));
    }

    long getLongestRetentionMs() {
        return topics.stream().mapToLong(TopicInfo::retentionMs).max().orElse(0);
    }
}

package dev.gangway.log.service;

import dev.gangway.log.partition.LogStart;
import dev.gangway.log.partition.PartitionBounds;
import dev.gangway.log.partition.PartitionTable;
import dev.gangway.log.partition.SegmentIndex;
import dev.gangway.log.partition.ShardIndex;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.replication.Leader;
import dev.gangway.log.storage.EntryType;
import dev.gangway.protocol.cluster.RetentionPin;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a shard's leader starts a segment and trims the log. Topics that share a shard get the longest of their
 * retention times, and the sum of their sizes.
 */
final class RetentionPolicy {
    private static final int MIN_SEGMENTS_PER_LIMIT = 8;
    private static final long MIN_SEGMENT_BYTES = 64 << 10;
    private static final long MIN_SEGMENT_MS = 1_000;
    private static final long MAX_SEGMENT_MS = TimeUnit.HOURS.toMillis(1);
    private static final long CHANGELOG_SEGMENT_MS = TimeUnit.MINUTES.toMillis(1);

    private final ShardInfo shard;
    private final Map<Integer, TopicInfo> topicsById = new TreeMap<>();
    private final List<RetentionPin> pins;
    private final long retentionMs;
    private final long retentionBytes;

    RetentionPolicy(ShardInfo shard, List<TopicInfo> topics, List<RetentionPin> allPins) {
        this.shard = shard;
        topics.forEach(topic -> topicsById.put(topic.id(), topic));
        pins = allPins.stream()
                .filter(pin -> topicsById.containsKey(pin.topicId()))
                .toList();
        retentionMs = topics.stream().mapToLong(TopicInfo::retentionMs).max().orElse(0);
        retentionBytes = topics.stream().anyMatch(topic -> topic.retentionBytes() == TopicInfo.DISK_SHARE)
                ? Long.MAX_VALUE
                : (long) topics.stream()
                        .mapToDouble(topic -> (double) topic.retentionBytes()
                                / topic.shardIds().size())
                        .sum();
    }

    /** The segment size at which deleting one segment frees only a small part of the shard's limit. */
    long limitSegmentBytes(long configuredBytes, long diskLimitBytes) {
        long limitBytes =
                shard.kind() == TopicKind.CHANGELOG ? diskLimitBytes : Math.min(retentionBytes, diskLimitBytes);
        return Math.min(configuredBytes, Math.max(MIN_SEGMENT_BYTES, limitBytes / MIN_SEGMENTS_PER_LIMIT));
    }

    /** Appends at most one entry, and none while the previous one is uncommitted. */
    void enforceRetention(Leader leader, long nowMs, long diskLimitBytes) {
        ShardStore store = leader.getStore();
        ShardIndex index = store.getIndex();
        long endPosition = store.getLog().getEndPosition();
        if (store.getState().getLogStart().indexPosition()
                        != index.getLogStart().indexPosition()
                || store.getLog().findSegmentBase(endPosition)
                        != index.getOpenSegment().getBasePosition()) {
            return;
        }
        List<SegmentIndex> segments = index.getSegments();
        int trimCount = 0;
        while (trimCount < segments.size() - 1
                && isExpired(segments.get(trimCount), endPosition, nowMs, diskLimitBytes)
                && !isPinned(store.getState().getPartitions(), segments, trimCount)) {
            trimCount++;
        }
        if (trimCount > 0) {
            SegmentIndex first = segments.get(trimCount);
            ByteBuf entry = leader.allocateEntry(EntryType.TRIM, 256);
            new LogStart(
                            first.getBasePosition(),
                            first.getDataPosition(),
                            segments.get(trimCount - 1).getEndBounds())
                    .writeTo(entry);
            leader.appendEntry(entry);
        } else if (index.getOpenSegment().getFirstBatchClockMs() <= nowMs - getSegmentMs()) {
            leader.rollSegment();
        }
    }

    private long getSegmentMs() {
        return shard.kind() == TopicKind.CHANGELOG
                ? CHANGELOG_SEGMENT_MS
                : Math.min(MAX_SEGMENT_MS, Math.max(MIN_SEGMENT_MS, retentionMs / MIN_SEGMENTS_PER_LIMIT));
    }

    private boolean isExpired(SegmentIndex segment, long endPosition, long nowMs, long diskLimitBytes) {
        return shard.kind() == TopicKind.CHANGELOG
                || nowMs - segment.getEndClockMs() > retentionMs
                || endPosition - segment.getBasePosition() > Math.min(retentionBytes, diskLimitBytes);
    }

    /** A pinned input batch also keeps the segment before its own, whose log events a replay may need. */
    private boolean isPinned(PartitionTable partitions, List<SegmentIndex> segments, int segmentIndex) {
        boolean changelog = shard.kind() == TopicKind.CHANGELOG;
        PartitionBounds bounds =
                segments.get(changelog ? segmentIndex : segmentIndex + 1).getEndBounds();
        for (RetentionPin pin : pins) {
            TopicInfo topic = Objects.requireNonNull(topicsById.get(pin.topicId()));
            for (int partition = 0; partition < topic.partitionCount(); partition++) {
                int slot = partitions.findSlot(topic.id(), partition);
                long neededOffset = partition < pin.offsets().length ? pin.offsets()[partition] : 0;
                if (changelog
                        ? bounds.getMaxTimestampMs(slot) > pin.afterTimestampMs()
                        : bounds.getEndOffset(slot) > Math.max(0, neededOffset)) {
                    return true;
                }
            }
        }
        return false;
    }
}

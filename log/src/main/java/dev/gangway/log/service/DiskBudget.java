package dev.gangway.log.service;

import dev.gangway.log.replication.SpaceReport;
import dev.gangway.protocol.cluster.DiskForecast;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.RetentionPin;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.runtime.Disk;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Decides which input topics the node's disk has space for. It deletes nothing.
 *
 * <p>A topic's claim is its own bytes, those of the jobs that read it, and what these jobs will write for the input
 * that they have not processed yet. Its producers are refused while its claim exceeds {@link #CLAIM_PER_FREE_BYTE} times
 * the unclaimed space. So the largest topic is refused first, and leaves space for the others. Jobs are never refused.
 */
final class DiskBudget {
    private static final int CLAIM_PER_FREE_BYTE = 8;
    private static final int OUTPUT_BYTES_PER_INPUT_BYTE = 2;
    private static final double RESERVE_SHARE = 0.05;
    private static final long MAX_RESERVE_BYTES = 4L << 30;

    private final Disk disk;
    private final long limitBytes;
    private final GrowthRate growth = new GrowthRate();

    /** The most space that was ever available, so that the reserve does not shrink as another program fills the disk. */
    private long diskBytes;

    private Map<Integer, Integer> inputTopicIdByShardId = Map.of();
    private List<Integer> inputTopicIds = List.of();
    private SpaceReport report = new SpaceReport(List.of(), List.of());
    private DiskForecast forecast = DiskForecast.NONE;

    DiskBudget(Disk disk, long limitBytes) {
        this.disk = disk;
        this.limitBytes = limitBytes;
    }

    /** The pins of one job name its input topic and its changelogs, and thus the id that its shards carry. */
    void applyAssignment(LogTopology topology, List<RetentionPin> pins) {
        Map<Integer, TopicInfo> topicsById =
                topology.topics().stream().collect(Collectors.toMap(TopicInfo::id, topic -> topic));
        Map<Integer, Long> jobIdByShardId =
                topology.shards().stream().collect(Collectors.toMap(ShardInfo::id, ShardInfo::jobId));
        Map<String, Integer> inputTopicIdByJobName = new HashMap<>();
        Map<Long, String> jobNamesById = new HashMap<>();
        for (RetentionPin pin : pins) {
            TopicInfo topic = topicsById.get(pin.topicId());
            if (topic != null && topic.kind() == TopicKind.INPUT) {
                inputTopicIdByJobName.put(pin.jobName(), topic.id());
            } else if (topic != null) {
                jobNamesById.put(jobIdByShardId.get(topic.shardIds().get(0)), pin.jobName());
            }
        }
        Map<Integer, Integer> topicIds = new HashMap<>();
        jobIdByShardId.forEach((shardId, jobId) ->
                topicIds.compute(shardId, (key, absent) -> inputTopicIdByJobName.get(jobNamesById.get(jobId))));
        List<TopicInfo> inputTopics = topology.topics().stream()
                .filter(topic -> topic.kind() == TopicKind.INPUT)
                .toList();
        inputTopics.forEach(topic -> topic.shardIds().forEach(shardId -> topicIds.put(shardId, topic.id())));
        inputTopicIdByShardId = topicIds;
        inputTopicIds = inputTopics.stream().map(TopicInfo::id).toList();
    }

    void updateUsage(Collection<Shard> shards, long nowNs) {
        Map<Integer, Long> claimsByTopicId = new HashMap<>();
        long usedBytes = 0;
        long promisedBytes = 0;
        for (Shard shard : shards) {
            long sizeBytes = shard.getReplica().getSizeBytes();
            long outputBytes =
                    OUTPUT_BYTES_PER_INPUT_BYTE * shard.getRetention().getUnprocessedBytes();
            usedBytes += sizeBytes;
            promisedBytes += outputBytes;
            Integer topicId = inputTopicIdByShardId.get(shard.getInfo().id());
            if (topicId != null) {
                claimsByTopicId.merge(topicId, sizeBytes + outputBytes, Long::sum);
            }
        }
        diskBytes = Math.max(diskBytes, usedBytes + disk.getFreeBytes());
        long reserveBytes = Math.min(MAX_RESERVE_BYTES, (long) (RESERVE_SHARE * getCapacityBytes()));
        long unclaimedBytes = getFreeBytes(usedBytes) - reserveBytes - promisedBytes;
        List<Integer> refusedTopicIds = inputTopicIds.stream()
                .filter(topicId -> claimsByTopicId.getOrDefault(topicId, 0L) / CLAIM_PER_FREE_BYTE >= unclaimedBytes)
                .toList();
        report = new SpaceReport(
                refusedTopicIds,
                shards.stream()
                        .flatMap(shard -> shard.getRetention().getTopicSizes().stream())
                        .toList());
        growth.addSample(nowNs, usedBytes + promisedBytes);
        // Each byte that the largest topic adds also raises the space that it must leave.
        long largestClaimBytes = claimsByTopicId.values().stream().reduce(0L, Math::max);
        double remainingBytes = Math.max(
                0,
                (CLAIM_PER_FREE_BYTE * (double) unclaimedBytes - (double) largestClaimBytes)
                        / (CLAIM_PER_FREE_BYTE + 1));
        forecast = new DiskForecast(
                refusedTopicIds.isEmpty() ? growth.estimateDurationMs(remainingBytes) : Long.valueOf(0),
                refusedTopicIds);
    }

    SpaceReport getReport() {
        return report;
    }

    DiskForecast getForecast() {
        return forecast;
    }

    long getCapacityBytes() {
        return Math.min(limitBytes, Math.min(diskBytes, disk.getTotalBytes()));
    }

    long getDiskBytes() {
        return diskBytes;
    }

    void restoreDiskBytes(long bytes) {
        diskBytes = bytes;
    }

    long getFreeBytes(long usedBytes) {
        return Math.max(0, Math.min(disk.getFreeBytes(), getCapacityBytes() - usedBytes));
    }
}

package dev.gangway.log.space;

import dev.gangway.log.replication.SpaceReport;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.DiskForecast;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.RetentionPin;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.runtime.Disk;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Decides which input topics and jobs the node's disk has space for. It deletes nothing.
 *
 * <p>A topic's claim is its own bytes, those of its {@linkplain JobInputs jobs}, and what these jobs will write for the
 * input and changelog batches that they have not processed yet. Its producers are refused while its claim exceeds {@link #CLAIM_PER_FREE_BYTE}
 * times the space that would remain. So the largest topic is refused first, and leaves space for the others.
 *
 * <p>A job's claim is its own bytes and those of its topic. Its limit is higher, so that it can process the backlog of a
 * refused topic. Its rows do not count its changelogs, which only they release. For the same reason, no claim counts
 * {@linkplain BudgetedShard#getObsoleteBytes obsolete state}, and its space counts towards what its job will write. Nothing may use the reserve.
 */
public final class DiskBudget {
    private static final int CLAIM_PER_FREE_BYTE = 8;
    private static final int JOB_CLAIM_PER_FREE_BYTE = 16;
    /** Peers learn of a refusal some ticks late, and a job with a backlog must not fill the remaining space meanwhile. */
    private static final int MIN_TICKS_TO_FILL = 32;

    private static final int OUTPUT_BYTES_PER_INPUT_BYTE = 2;
    private static final double RESERVE_SHARE = 0.05;
    private static final long MAX_RESERVE_BYTES = 4L << 30;

    /** An update visits every shard. It is this rare while nothing grows, or no disk could fill the remaining space meanwhile. */
    private static final int MAX_TICKS_PER_UPDATE = 20;

    private static final long AMPLE_BYTES = 4L << 30;

    private final Disk disk;
    private final long limitBytes;
    private final GrowthRate growth = new GrowthRate(OUTPUT_BYTES_PER_INPUT_BYTE);

    /** The most space that was ever available, so that the reserve does not shrink as another program fills the disk. */
    private long diskBytes;

    private final AppendLimiter appendLimiter = new AppendLimiter();
    private List<TopicInfo> inputTopics = List.of();
    private Map<Long, Integer> inputTopicIdByJobId = Map.of();
    /** The topics that jobs read, all of which run. */
    private Set<Integer> processedTopicIds = Set.of();

    private final Map<Integer, RetryAllowance> allowancesByTopicId = new HashMap<>();
    private SpaceReport report = new SpaceReport(List.of(), List.of(), List.of(), Long.MAX_VALUE, List.of());
    private DiskForecast forecast = DiskForecast.NONE;
    private int remainingTickCount;
    private long lastFreeBytes;
    /** By how much the replicas could grow without a refusal, at the last update. */
    private long headroomBytes;

    public DiskBudget(Disk disk, long limitBytes) {
        this.disk = disk;
        this.limitBytes = limitBytes;
    }

    public void applyAssignment(LogTopology topology, List<RetentionPin> pins) {
        inputTopics = topology.topics().stream()
                .filter(topic -> topic.kind() == TopicKind.INPUT)
                .toList();
        inputTopicIdByJobId = JobInputs.findInputTopicIds(topology, pins);
        processedTopicIds = pins.stream().map(RetentionPin::topicId).collect(Collectors.toCollection(HashSet::new));
        pins.stream().filter(pin -> !pin.running()).forEach(pin -> processedTopicIds.remove(pin.topicId()));
        allowancesByTopicId.keySet().retainAll(processedTopicIds);
    }

    /** Returns whether {@link #updateUsage} is due. {@code mayGrow} is whether any shard has had activity lately. */
    public boolean handleTick(boolean mayGrow) {
        appendLimiter.handleTick();
        boolean hasDiskChanged = Math.abs(disk.getFreeBytes() - lastFreeBytes) > headroomBytes / 8;
        boolean due = --remainingTickCount <= 0 || hasDiskChanged || (mayGrow && headroomBytes < AMPLE_BYTES);
        remainingTickCount = due ? MAX_TICKS_PER_UPDATE : remainingTickCount;
        return due;
    }

    public void updateUsage(Collection<? extends BudgetedShard> shards, List<SpaceReport> nodeReports, long nowNs) {
        Map<Integer, Long> bytesByTopicId = new HashMap<>();
        Map<Integer, Long> promisedBytesByTopicId = new HashMap<>();
        Map<Long, Long> bytesByJobId = new TreeMap<>();
        Map<Long, Long> rowBytesByJobId = new HashMap<>();
        List<GrowthRate.ReplicaSize> replicaSizes = new ArrayList<>();
        long usedBytes = 0;
        for (BudgetedShard shard : shards) {
            long sizeBytes = shard.getReplica().getSizeBytes();
            long promisedBytes = OUTPUT_BYTES_PER_INPUT_BYTE * shard.getUnprocessedBytes();
            usedBytes += sizeBytes;
            replicaSizes.add(new GrowthRate.ReplicaSize(
                    shard.getInfo().id(),
                    sizeBytes,
                    shard.getUnprocessedBytes(),
                    shard.getReplica().isCatchingUp()));
            if (shard.getInfo().kind() != TopicKind.INPUT) {
                long jobId = shard.getInfo().jobId();
                bytesByJobId.merge(jobId, Math.max(0, sizeBytes - shard.getObsoleteBytes()), Long::sum);
                rowBytesByJobId.merge(jobId, shard.getInfo().kind() == TopicKind.OUTPUT ? sizeBytes : 0, Long::sum);
                promisedBytesByTopicId.merge(
                        getInputTopicId(jobId), promisedBytes - shard.getObsoleteBytes(), Long::sum);
            } else if (!shard.getTopics().isEmpty()) {
                bytesByTopicId.merge(shard.getTopics().get(0).id(), sizeBytes, Long::sum);
                promisedBytesByTopicId.merge(shard.getTopics().get(0).id(), promisedBytes, Long::sum);
            }
        }
        diskBytes = Math.max(diskBytes, usedBytes + disk.getFreeBytes());
        long reserveBytes = Math.min(MAX_RESERVE_BYTES, (long) (RESERVE_SHARE * getCapacityBytes()));
        long availableBytes = getFreeBytes(usedBytes) - reserveBytes;
        appendLimiter.setMaxTickBytes(Math.max(availableBytes, reserveBytes) / MIN_TICKS_TO_FILL);

        Map<Integer, Long> storedBytesByTopicId = new HashMap<>(bytesByTopicId);
        bytesByJobId.forEach((jobId, jobBytes) -> {
            if (inputTopicIdByJobId.containsKey(jobId)) {
                storedBytesByTopicId.merge(getInputTopicId(jobId), jobBytes, Long::sum);
            }
        });
        List<Integer> refusedShardIds = new ArrayList<>();
        Set<Long> waitingJobIds = new TreeSet<>();
        for (BudgetedShard shard : shards) {
            ShardInfo info = shard.getInfo();
            long claimBytes = bytesByTopicId.getOrDefault(getInputTopicId(info.jobId()), 0L)
                    + (info.kind() == TopicKind.OUTPUT ? rowBytesByJobId : bytesByJobId).getOrDefault(info.jobId(), 0L);
            if (info.kind() != TopicKind.INPUT && claimBytes / JOB_CLAIM_PER_FREE_BYTE >= availableBytes) {
                refusedShardIds.add(info.id());
                waitingJobIds.add(info.jobId());
            }
        }
        List<Integer> refusedTopicIds = new ArrayList<>();
        double minRemainingBytes = Math.max(0, availableBytes);
        for (TopicInfo topic : inputTopics) {
            long storedBytes = storedBytesByTopicId.getOrDefault(topic.id(), 0L);
            double remainingBytes = computeRemainingBytes(
                    storedBytes, Math.max(0, promisedBytesByTopicId.getOrDefault(topic.id(), 0L)), availableBytes);
            if (remainingBytes <= 0 && processedTopicIds.contains(topic.id())) {
                remainingBytes =
                        Math.min(computeRemainingBytes(storedBytes, 0, availableBytes), (double) allowancesByTopicId
                                .computeIfAbsent(topic.id(), topicId -> new RetryAllowance(nowNs))
                                .computeRemainingBytes(availableBytes, nowNs));
            } else {
                allowancesByTopicId.remove(topic.id());
            }
            minRemainingBytes = Math.min(minRemainingBytes, remainingBytes);
            if (remainingBytes <= 0) {
                refusedTopicIds.add(topic.id());
            }
        }
        report = new SpaceReport(
                refusedTopicIds,
                refusedShardIds,
                shards.stream().flatMap(shard -> shard.getTopicSizes().stream()).toList(),
                availableBytes,
                appendLimiter.listRefusedAppends());

        nodeReports.stream()
                .flatMap(nodeReport -> nodeReport.refusedAppends().stream())
                .filter(append -> append.requiredBytes() > availableBytes)
                .forEach(append -> waitingJobIds.add(append.jobId()));
        headroomBytes = refusedShardIds.isEmpty() ? (long) Math.max(0, minRemainingBytes) : 0;
        lastFreeBytes = disk.getFreeBytes();
        growth.addSizes(nowNs, replicaSizes);
        forecast = new DiskForecast(
                refusedTopicIds.isEmpty() ? growth.estimateDurationMs(minRemainingBytes) : Long.valueOf(0),
                refusedTopicIds,
                List.copyOf(waitingJobIds),
                computeSpareBytes(storedBytesByTopicId.values(), availableBytes, reserveBytes));
    }

    private int getInputTopicId(long jobId) {
        return inputTopicIdByJobId.getOrDefault(jobId, Deployment.NO_TOPIC);
    }

    /** A topic at its retention grows and shrinks by whole segments, so copies leave it one more reserve. */
    private static long computeSpareBytes(Collection<Long> topicBytes, long availableBytes, long reserveBytes) {
        long maxTopicBytes = topicBytes.stream().reduce(0L, Math::max);
        return Math.max(0, (long) computeRemainingBytes(maxTopicBytes, 0, availableBytes) - reserveBytes);
    }

    /**
     * By how much a topic's claim may still grow. Each added byte also raises the space that it must leave.
     * {@code promisedBytes} is an estimate that jumps when a job is submitted, so it limits no other topic.
     */
    private static double computeRemainingBytes(long storedBytes, long promisedBytes, long availableBytes) {
        return (CLAIM_PER_FREE_BYTE * (double) (availableBytes - promisedBytes)
                        - (double) (storedBytes + promisedBytes))
                / (CLAIM_PER_FREE_BYTE + 1);
    }

    /** See {@link RetryAllowance#admitBytes}. A topic without an allowance is limited only by the reports. */
    public boolean admitInput(int topicId, LongSupplier byteCount) {
        RetryAllowance allowance = allowancesByTopicId.isEmpty() ? null : allowancesByTopicId.get(topicId);
        return allowance == null || allowance.admitBytes(byteCount.getAsLong());
    }

    public AppendLimiter getAppendLimiter() {
        return appendLimiter;
    }

    public SpaceReport getReport() {
        return report;
    }

    public DiskForecast getForecast() {
        return forecast;
    }

    public long getCapacityBytes() {
        return Math.min(limitBytes, Math.min(diskBytes, disk.getTotalBytes()));
    }

    public long getDiskBytes() {
        return diskBytes;
    }

    public void restoreDiskBytes(long bytes) {
        diskBytes = bytes;
    }

    public long getFreeBytes(long usedBytes) {
        return Math.max(0, Math.min(disk.getFreeBytes(), getCapacityBytes() - usedBytes));
    }
}

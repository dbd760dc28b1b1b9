package dev.gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.clock.RecentMaximum;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.protocol.admin.JobMetrics;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.cluster.BarrierTrace;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.MemberMetrics;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpec;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Aggregates the measurements of the members of one attempt, and measures its commits. */
public final class AttemptMetrics {
    private static final double US_PER_MS = 1e3;
    private static final long RECENT_PERIOD_MS = 10_000;

    /** A member's last measurements, and their rates since the ones before. */
    private record Sample(
            MemberMetrics metrics, long timeNs, double recordsPerSecond, double backpressureRatio, double busyRatio) {}

    private final LeaderClock clock;
    private final Deployment deployment;

    private final StepLatencies steps = new StepLatencies();

    private final Map<Integer, Sample> samples = new TreeMap<>();

    private final RecentSamples commitLatenciesUs = new RecentSamples();
    private final RecentSamples outputLatenciesMs = new RecentSamples();
    private final RecentSamples slowestMembers = new RecentSamples();
    private final RecentMaximum recentProgressGapsMs;

    AttemptMetrics(LeaderClock clock, Deployment deployment) {

        this.clock = clock;
        this.deployment = deployment;
        recentProgressGapsMs = new RecentMaximum(clock, RECENT_PERIOD_MS);
    }

    public JobMetrics summarizeMetrics(Job job) {
        long watermark = job.findEmittedWatermark();
        RecordCounts counts = job.progress().counts();
        return new JobMetrics(
                counts.valid() - counts.late(),
                counts.late(),
                counts.expired(),
                counts.future(),
                counts.malformed(),
                counts.duplicate(),
                samples.values().stream().mapToDouble(Sample::recordsPerSecond).sum(),
                sumMetric(MemberMetrics::inputLag),
                followsWallClock(watermark) ? Math.max(0, clock.getWallClockMs() - watermark) : 0,
                sumMetric(MemberMetrics::retainedIdCount),
                sumMetric(MemberMetrics::stateBytes),
                samples.values().stream()
                        .mapToDouble(Sample::backpressureRatio)
                        .max()
                        .orElse(0),
                samples.values().stream().mapToDouble(Sample::busyRatio).max().orElse(0),
                deployment.barrierIntervalMs(),
                commitLatenciesUs.summarizeLatency(US_PER_MS),
                outputLatenciesMs.summarizeLatency(1),
                steps.summarizeSteps(),
                findSlowestWorker(),
                findCoveringOutOfOrdernessMs());
    }

    private @Nullable Long findCoveringOutOfOrdernessMs() {
        long latenessMs = samples.values().stream()
                .mapToLong(sample -> sample.metrics().maxLatenessMs())
                .max()
                .orElse(0);
        return latenessMs == 0 ? null : deployment.spec().source().maxOutOfOrdernessMs() + latenessMs;
    }

    public long countRows(int stageId) {
        return sumMetric(metrics -> metrics.rowCountByStageId().getOrDefault(stageId, 0L));
    }

    /** Adds the state bytes of each member to its worker's entry. */
    public void addStateBytes(Map<String, Long> bytesByWorker) {
        samples.forEach((member, sample) ->
                bytesByWorker.merge(getWorkerId(member), sample.metrics().stateBytes(), Long::sum));
    }

    public JobStatus.@Nullable WatermarkHolder findWatermarkHolder() {
        return samples.entrySet().stream()
                .filter(entry -> entry.getValue().metrics().slowestPartition() >= 0)
                .min(Comparator.comparingLong(
                        entry -> entry.getValue().metrics().slowestPartitionWatermark()))
                .map(entry -> describeHolder(entry.getKey(), entry.getValue().metrics()))
                .orElse(null);
    }

    long getRecentMaxProgressGapMs() {
        return recentProgressGapsMs.getMaximum();
    }

    void recordMetrics(int memberIndex, MemberMetrics metrics) {
        long nowNs = clock.getNanoTime();
        Sample previous = samples.get(memberIndex);
        if (previous == null) {
            samples.put(memberIndex, new Sample(metrics, nowNs, 0, 0, 0));
            return;
        }
        double elapsedNs = (double) Math.max(1, nowNs - previous.timeNs());
        MemberMetrics old = previous.metrics();
        samples.put(
                memberIndex,
                new Sample(
                        metrics,
                        nowNs,
                        (double) (metrics.recordCount() - old.recordCount()) * 1e9 / elapsedNs,
                        Math.min(1, (double) (metrics.backpressureNs() - old.backpressureNs()) / elapsedNs),
                        Math.min(1, (double) (metrics.busyNs() - old.busyNs()) / elapsedNs)));
    }

    void recordProgressGap(long gapMs) {
        recentProgressGapsMs.addValue(gapMs);
    }

    /** Samples the barrier whose rows became durable last. */
    void recordReports(Collection<NodeMessage.EpochPrepared> reports) {
        NodeMessage.EpochPrepared slowest = null;
        long minShuffleUs = Long.MAX_VALUE;
        long maxProcessingUs = 0;
        long maxLatencyMs = Long.MIN_VALUE;
        for (NodeMessage.EpochPrepared report : reports) {
            BarrierTrace trace = report.slowestBarrier();
            if (trace != null) {
                minShuffleUs = Math.min(minShuffleUs, trace.getFirstShuffleUs());
                maxProcessingUs = Math.max(maxProcessingUs, trace.sumProcessingUs());
                slowest = trace.computeLatencyMs() > maxLatencyMs ? report : slowest;
                maxLatencyMs = Math.max(maxLatencyMs, trace.computeLatencyMs());
            }
        }
        if (slowest == null) {
            return;
        }
        long latencyUs = minShuffleUs + maxProcessingUs;
        commitLatenciesUs.addSample(latencyUs);
        slowestMembers.addSample(slowest.memberIndex());
        steps.recordTrace(requireNonNull(slowest.slowestBarrier()), followsWallClock(slowest.watermark()));
        if (followsWallClock(slowest.watermark())) {
            outputLatenciesMs.addSample(Math.max(0, maxLatencyMs));
        }
    }

    private boolean followsWallClock(long watermark) {
        return deployment.spec().source().mode() != JobSpec.Mode.BACKFILL && watermark > 0;
    }

    private JobStatus.WatermarkHolder describeHolder(int memberIndex, MemberMetrics metrics) {
        return new JobStatus.WatermarkHolder(
                metrics.slowestPartition(),
                metrics.slowestPartitionWatermark(),
                getWorkerId(memberIndex),
                metrics.hold() == null ? null : metrics.hold().producerId(),
                metrics.hold());
    }

    private @Nullable String findSlowestWorker() {
        VoteCounter votes = new VoteCounter();
        for (long member : slowestMembers.toSortedArray()) {
            votes.addVotes(getWorkerId((int) member), 1);
        }
        return votes.findMostVotedNode();
    }

    private String getWorkerId(int memberIndex) {
        return deployment.members().get(memberIndex).workerId();
    }

    private long sumMetric(ToLongFunction<MemberMetrics> metric) {
        return samples.values().stream().map(Sample::metrics).mapToLong(metric).sum();
    }
}

package dev.gangway.coordinator.execution;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.clock.RecentMaximum;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.protocol.admin.JobMetrics;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.MemberMetrics;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Aggregates the measurements of the members of one attempt, and measures its commits. */
public final class AttemptMetrics {
    private static final double NS_PER_MS = 1e6;
    private static final long RECENT_PERIOD_MS = 10_000;
    private static final long HALF_SECOND_MS = 500;

    /** A member's last measurements, and their rates since the ones before. */
    private record Sample(
            MemberMetrics metrics, long timeNs, double recordsPerSecond, double backpressureRatio, double busyRatio) {}

    private final LeaderClock clock;
    private final Deployment deployment;
    private final EpochPacer pacer;
    private final StepLatencies steps = new StepLatencies();
    private final NavigableMap<Long, Long> reportTimesNs = new TreeMap<>();
    private final Map<Integer, Sample> samples = new TreeMap<>();
    private final NavigableMap<Long, Long> closeTimesNs = new TreeMap<>();
    private final RecentSamples commitLatenciesNs = new RecentSamples();
    private final RecentSamples outputLatenciesMs = new RecentSamples();
    private final RecentSamples lastReporters = new RecentSamples();
    private final RecentMaximum recentCommitLatenciesMs;
    private final RecentMaximum lastSecondCommitLatenciesMs;
    private long emittedWatermark = Watermarks.MIN;

    AttemptMetrics(LeaderClock clock, Deployment deployment, EpochPacer pacer) {
        this.pacer = pacer;
        this.clock = clock;
        this.deployment = deployment;
        recentCommitLatenciesMs = new RecentMaximum(clock, RECENT_PERIOD_MS);
        lastSecondCommitLatenciesMs = new RecentMaximum(clock, HALF_SECOND_MS);
    }

    public JobMetrics summarizeMetrics(Job job) {
        long watermark = job.findEmittedWatermark();
        return new JobMetrics(
                sumMetric(MemberMetrics::onTimeCount),
                sumMetric(MemberMetrics::lateCount),
                sumMetric(MemberMetrics::expiredCount),
                sumMetric(MemberMetrics::futureCount),
                sumMetric(MemberMetrics::malformedCount),
                sumMetric(MemberMetrics::duplicateCount),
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
                pacer.getIntervalMs(),
                commitLatenciesNs.summarizeLatency(NS_PER_MS),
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

    /** Whether records have recently arrived. */
    public boolean hasInput() {
        return samples.values().stream().anyMatch(sample -> sample.recordsPerSecond() > 0);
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

    /** The share of its time that the member recently spent in operators; 0 before it has reported twice. */
    double getBusyRatio(int memberIndex) {
        Sample sample = samples.get(memberIndex);
        return sample == null ? 0 : sample.busyRatio();
    }

    long getRecentMaxCommitLatencyMs() {
        return recentCommitLatenciesMs.getMaximum();
    }

    long getLastSecondMaxCommitLatencyMs() {
        return lastSecondCommitLatenciesMs.getMaximum();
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
                        (double) (countRecords(metrics) - countRecords(old)) * 1e9 / elapsedNs,
                        Math.min(1, (double) (metrics.backpressureNs() - old.backpressureNs()) / elapsedNs),
                        Math.min(1, (double) (metrics.busyNs() - old.busyNs()) / elapsedNs)));
    }

    void recordClose(long epoch) {
        closeTimesNs.put(epoch, clock.getNanoTime());
    }

    void recordLastReport(NodeMessage.EpochPrepared report) {
        lastReporters.addSample(report.memberIndex());
        reportTimesNs.put(report.epoch(), clock.getNanoTime());
        steps.recordReport(report);
        Long closeTimeNs = closeTimesNs.get(report.epoch());
        if (closeTimeNs != null && followsWallClock(report.watermark())) {
            long sinceCloseMs = TimeUnit.NANOSECONDS.toMillis(clock.getNanoTime() - closeTimeNs);
            steps.recordWatermarkLag(clock.getWallClockMs() - sinceCloseMs - report.watermark());
        }
    }

    void recordCommit(Job job) {
        Map<Long, Long> committed = closeTimesNs.headMap(job.committed().epoch(), true);
        for (long closeTimeNs : committed.values()) {
            long latencyNs = clock.getNanoTime() - closeTimeNs;
            commitLatenciesNs.addSample(latencyNs);
            pacer.recordCommit(latencyNs);
            recentCommitLatenciesMs.addValue(TimeUnit.NANOSECONDS.toMillis(latencyNs));
            lastSecondCommitLatenciesMs.addValue(TimeUnit.NANOSECONDS.toMillis(latencyNs));
        }
        committed.clear();
        Map<Long, Long> reported = reportTimesNs.headMap(job.committed().epoch(), true);
        reported.values().forEach(reportTimeNs -> steps.recordConsensus(clock.getNanoTime() - reportTimeNs));
        reported.clear();
        if (followsWallClock(emittedWatermark)) {
            outputLatenciesMs.addSample(Math.max(0, clock.getWallClockMs() - emittedWatermark));
        }
        emittedWatermark = job.findEmittedWatermark();
    }

    private boolean followsWallClock(long watermark) {
        return deployment.spec().source().mode() == JobSpec.Mode.LIVE && watermark > 0;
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
        for (long member : lastReporters.toSortedArray()) {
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

    private static long countRecords(MemberMetrics metrics) {
        return metrics.onTimeCount()
                + metrics.lateCount()
                + metrics.expiredCount()
                + metrics.futureCount()
                + metrics.malformedCount();
    }
}

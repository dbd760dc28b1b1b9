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
import dev.gangway.protocol.job.Watermarks;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleBinaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Aggregates the measurements of the members of one attempt, and measures its commits. */
public final class AttemptMetrics {
    private static final double US_PER_MS = 1e3;
    private static final long RECENT_PERIOD_MS = 10_000;
    private static final long IDLE_LAG_PERIOD_MS = 1_000;
    private static final long MAX_SAMPLE_AGE_NS = TimeUnit.SECONDS.toNanos(3);
    /** A member is slow if a barrier spends this much longer in its operators than in those of the median member. */
    private static final long MIN_SLOW_MEMBER_EXCESS_US = 50_000;

    /** Reports that a stall has queued arrive together, so their distance does not measure a rate. */
    private static final long MIN_RATE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int NO_MEMBER = -1;

    /** A member's last measurements, and their rates since the ones before, if {@code hasRates}. */
    private record Sample(
            MemberMetrics metrics,
            long timeNs,
            boolean hasRates,
            double recordsPerSecond,
            double backpressureRatio,
            double busyRatio,
            Map<Integer, Double> rowsPerSecond) {
        Sample replaceMetrics(MemberMetrics newMetrics, long newTimeNs) {
            return new Sample(
                    newMetrics, newTimeNs, hasRates, recordsPerSecond, backpressureRatio, busyRatio, rowsPerSecond);
        }
    }

    private final LeaderClock clock;
    private final Deployment deployment;
    private final BarrierInterval barrierInterval;
    private final long initialRecordCount;

    private final StepLatencies steps;

    private final Map<Integer, Sample> samples = new TreeMap<>();
    /** The samples from which the next rates are computed. */
    private final Map<Integer, Sample> rateBases = new TreeMap<>();

    private final RecentSamples commitLatenciesUs;
    private final RecentSamples outputLatenciesMs;
    private final RecentSamples slowestMembers;
    private final RecentSamples maxBusyPercents;
    private final RecentMaximum recentProgressGapsMs;
    private final RecentMaximum recentIdleLagsMs;
    private long emittedWatermark = Watermarks.MIN;

    AttemptMetrics(LeaderClock clock, Deployment deployment, BarrierInterval barrierInterval, long initialRecordCount) {
        this.initialRecordCount = initialRecordCount;
        this.barrierInterval = barrierInterval;
        this.clock = clock;
        this.deployment = deployment;
        steps = new StepLatencies(clock);
        commitLatenciesUs = new RecentSamples(clock);
        outputLatenciesMs = new RecentSamples(clock);
        slowestMembers = new RecentSamples(clock);
        maxBusyPercents = new RecentSamples(clock);
        recentIdleLagsMs = new RecentMaximum(clock, IDLE_LAG_PERIOD_MS);
        recentProgressGapsMs = new RecentMaximum(clock, RECENT_PERIOD_MS);
    }

    /** Without {@code inputAvailable}, the end offsets that the members know are out of date. */
    public JobMetrics summarizeMetrics(Job job, boolean inputAvailable) {
        long watermark = job.findRowWatermark();
        RecordCounts counts = job.progress().counts();
        HotSpots hotSpots = new HotSpots(
                deployment,
                hasAllSamples() ? samples.values().stream().map(Sample::metrics).toList() : List.of());
        return new JobMetrics(
                counts.valid() - counts.late(),
                counts.late(),
                counts.expired(),
                counts.future(),
                counts.malformed(),
                counts.duplicate(),
                combineRates(Sample::recordsPerSecond, Double::sum),
                inputAvailable ? sumMetric(MemberMetrics::inputLag) : null,
                followsWallClock(watermark) ? Math.max(0, clock.getWallClockMs() - watermark) : null,
                sumMetric(MemberMetrics::retainedIdCount),
                sumMetric(MemberMetrics::stateBytes),
                combineRates(Sample::backpressureRatio, Math::max),
                combineRates(Sample::busyRatio, Math::max),
                barrierInterval.getIntervalMs(),
                commitLatenciesUs.summarizeLatency(US_PER_MS),
                outputLatenciesMs.summarizeLatency(1),
                steps.summarizeSteps(),
                findSlowestWorker(),
                findCoveringOutOfOrdernessMs(),
                hotSpots.listPartitions(),
                hotSpots.listKeyGroups(),
                computeBackfillRatio(counts));
    }

    /** The indexes of the members that have reported {@link MemberMetrics#movableRelay}. */
    public IntStream streamMovableRelays() {
        return samples.values().stream()
                .map(Sample::metrics)
                .filter(MemberMetrics::movableRelay)
                .mapToInt(MemberMetrics::memberIndex);
    }

    private @Nullable Double computeBackfillRatio(RecordCounts counts) {
        Long attemptCount = sumMetric(metrics -> metrics.recordCount() + metrics.inputLag());
        if (attemptCount == null
                || attemptCount == 0
                || deployment.spec().source().mode() != JobSpec.Mode.BACKFILL) {
            return null;
        }
        return Math.min(1, (double) counts.countRecords() / (double) (initialRecordCount + attemptCount));
    }

    private @Nullable Long findCoveringOutOfOrdernessMs() {
        long latenessMs = samples.values().stream()
                .mapToLong(sample -> sample.metrics().maxLatenessMs())
                .max()
                .orElse(0);
        JobSpec.Source source = deployment.spec().source();
        // The setting has no effect on the watermark that another job's rows give.
        boolean followsWriter = source.decoding().readsOutput() && source.mode() != JobSpec.Mode.BACKFILL;
        return latenessMs == 0 || followsWriter ? null : source.maxOutOfOrdernessMs() + latenessMs;
    }

    public @Nullable Long countRows(int stageId) {
        return sumMetric(metrics -> metrics.rowCountByStageId().getOrDefault(stageId, 0L));
    }

    /** Null while a member runs release 0.6.0. */
    public @Nullable Long countCorrections() {
        return samples.values().stream()
                        .allMatch(sample ->
                                sample.metrics().rowCountByStageId().containsKey(MemberMetrics.CORRECTIONS_KEY))
                ? countRows(MemberMetrics.CORRECTIONS_KEY)
                : null;
    }

    public @Nullable Double computeRowsPerSecond(int stageId) {
        return combineRates(sample -> sample.rowsPerSecond().getOrDefault(stageId, 0.0), Double::sum);
    }

    /** Adds the state bytes of each member to its worker's entry. */
    public void addStateBytes(Map<String, Long> bytesByWorker) {
        samples.forEach((member, sample) ->
                bytesByWorker.merge(getWorkerId(member), sample.metrics().stateBytes(), Long::sum));
    }

    public JobStatus.@Nullable WatermarkHolder findWatermarkHolder() {
        return samples.entrySet().stream()
                .filter(entry ->
                        isRecent(entry.getValue()) && entry.getValue().metrics().slowestPartition() >= 0)
                .min(Comparator.comparingLong(
                        entry -> entry.getValue().metrics().slowestPartitionWatermark()))
                .map(entry -> describeHolder(entry.getKey(), entry.getValue().metrics()))
                .orElse(null);
    }

    /** Null unless every member has reported recently. */
    @Nullable
    Long countUnreadRecords() {
        return sumMetric(MemberMetrics::inputLag);
    }

    int getBarrierIntervalMs() {
        return barrierInterval.getIntervalMs();
    }

    long getRecentMaxProgressGapMs() {
        return recentProgressGapsMs.getMaximum();
    }

    void recordMetrics(int memberIndex, MemberMetrics metrics) {
        long nowNs = clock.getNanoTime();
        Sample previous = rateBases.get(memberIndex);
        if (previous == null) {
            samples.put(memberIndex, new Sample(metrics, nowNs, false, 0, 0, 0, Map.of()));
            rateBases.put(memberIndex, requireNonNull(samples.get(memberIndex)));
            return;
        } else if (nowNs - previous.timeNs() < MIN_RATE_INTERVAL_NS) {
            samples.put(memberIndex, previous.replaceMetrics(metrics, nowNs));
            return;
        }
        double elapsedNs = (double) (nowNs - previous.timeNs());
        MemberMetrics old = previous.metrics();
        Map<Integer, Double> rowsPerSecond = new TreeMap<>();
        metrics.rowCountByStageId()
                .forEach((stageId, rowCount) -> rowsPerSecond.put(
                        stageId,
                        (double) (rowCount - old.rowCountByStageId().getOrDefault(stageId, 0L)) * 1e9 / elapsedNs));
        samples.put(
                memberIndex,
                new Sample(
                        metrics,
                        nowNs,
                        true,
                        (double) (metrics.recordCount() - old.recordCount()) * 1e9 / elapsedNs,
                        Math.min(1, (double) (metrics.backpressureNs() - old.backpressureNs()) / elapsedNs),
                        Math.min(1, (double) (metrics.busyNs() - old.busyNs()) / elapsedNs),
                        rowsPerSecond));
        rateBases.put(memberIndex, requireNonNull(samples.get(memberIndex)));
        Double recordsPerSecond = memberIndex == 0 ? combineRates(Sample::recordsPerSecond, Double::sum) : null;
        if (recordsPerSecond != null) {
            barrierInterval.recordRate(recordsPerSecond);
            maxBusyPercents.addSample(Math.round(100 * requireNonNull(combineRates(Sample::busyRatio, Math::max))));
        }
    }

    /** The busiest member's share of time in operators, as the median of the last 10 s; 0 without samples. */
    public double computeMaxBusyRatio() {
        long[] percents = maxBusyPercents.toSortedArray();
        return percents.length == 0 ? 0 : (double) percents[percents.length / 2] / 100;
    }

    /** How far the committed watermark may trail because the job recently had no rows pending, and so committed rarely. */
    public long getIdleLagMs() {
        return recentIdleLagsMs.getMaximum();
    }

    /** Of the last complete epoch, which the coordinators may not have committed yet. */
    public long getEmittedWatermark() {
        return emittedWatermark;
    }

    void recordEmittedWatermark(long watermark) {
        emittedWatermark = watermark;
    }

    void recordIdleLag(long lagMs) {
        recentIdleLagsMs.addValue(lagMs);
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
                maxProcessingUs = Math.max(maxProcessingUs, trace.sumProcessingUs());
            }
            if (trace != null && readsInput(report.memberIndex())) {
                minShuffleUs = Math.min(minShuffleUs, trace.getFirstShuffleUs());
                slowest = trace.computeLatencyMs() > maxLatencyMs ? report : slowest;
                maxLatencyMs = Math.max(maxLatencyMs, trace.computeLatencyMs());
            }
        }
        if (slowest == null) {
            return;
        }
        long latencyUs = minShuffleUs + maxProcessingUs;
        commitLatenciesUs.addSample(latencyUs);

        slowestMembers.addSample(findSlowMember(reports));
        steps.recordTrace(requireNonNull(slowest.slowestBarrier()), followsWallClock(slowest.watermark()));
        if (followsWallClock(slowest.watermark())) {
            // The input that a job reads back has no rows.
            long oldestRowAgeMs = clock.getWallClockMs() - deployment.bounds().startMs();
            outputLatenciesMs.addSample(Math.max(0, Math.min(maxLatencyMs, oldestRowAgeMs)));
        }
    }

    /** The trace of any other member lacks the first shuffle. */
    private boolean readsInput(int memberIndex) {
        Sample sample = samples.get(memberIndex);
        return sample == null || sample.metrics().slowestPartition() >= 0;
    }

    /** Compares the time in operators, because the other members wait for a slow one and so finish as late. */
    private static int findSlowMember(Collection<NodeMessage.EpochPrepared> reports) {
        ToLongFunction<NodeMessage.EpochPrepared> operatorUs =
                report -> requireNonNull(report.slowestBarrier()).sumOperatorUs();
        List<NodeMessage.EpochPrepared> sorted = reports.stream()
                .filter(report -> report.slowestBarrier() != null)
                .sorted(Comparator.comparingLong(operatorUs))
                .toList();
        NodeMessage.EpochPrepared slowest = sorted.get(sorted.size() - 1);
        long excessUs = operatorUs.applyAsLong(slowest) - operatorUs.applyAsLong(sorted.get((sorted.size() - 1) / 2));
        return excessUs >= MIN_SLOW_MEMBER_EXCESS_US ? slowest.memberIndex() : NO_MEMBER;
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

    /** The step of a barrier with the highest recent P99, or null without samples. */
    public @Nullable String findSlowestStep() {
        return steps.findSlowestStep();
    }

    /** Null unless one worker was slow in more than half of the recent epochs. */
    public @Nullable String findSlowestWorker() {
        long[] members = slowestMembers.toSortedArray();
        Map<String, Integer> slowEpochCounts = new TreeMap<>();
        for (long member : members) {
            if (member != NO_MEMBER
                    && 2 * slowEpochCounts.merge(getWorkerId((int) member), 1, Integer::sum) > members.length) {
                return getWorkerId((int) member);
            }
        }
        return null;
    }

    /** The workers with a member whose measurements have stopped. */
    public List<String> listSilentWorkers() {
        return samples.entrySet().stream()
                .filter(entry -> !isRecent(entry.getValue()))
                .map(entry -> getWorkerId(entry.getKey()))
                .distinct()
                .toList();
    }

    private String getWorkerId(int memberIndex) {
        return deployment.members().get(memberIndex).workerId();
    }

    private boolean isRecent(Sample sample) {
        return clock.getNanoTime() - sample.timeNs() <= MAX_SAMPLE_AGE_NS;
    }

    private boolean hasAllSamples() {
        return samples.size() == deployment.members().size()
                && samples.values().stream().allMatch(this::isRecent);
    }

    private @Nullable Long sumMetric(ToLongFunction<MemberMetrics> metric) {
        return hasAllSamples()
                ? samples.values().stream()
                        .map(Sample::metrics)
                        .mapToLong(metric)
                        .sum()
                : null;
    }

    private @Nullable Double combineRates(ToDoubleFunction<Sample> rate, DoubleBinaryOperator combiner) {
        return hasAllSamples() && samples.values().stream().allMatch(Sample::hasRates)
                ? samples.values().stream().mapToDouble(rate).reduce(0, combiner)
                : null;
    }
}

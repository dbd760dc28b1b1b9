package dev.gangway.log.clock;

import dev.gangway.log.replication.ClockReport;
import dev.gangway.log.replication.LocalNode;
import dev.gangway.runtime.Disk;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log's clock: the {@link MedianClock} of the nodes' {@link SteadyClock}s. So no step of a wall clock moves it, until
 * the nodes adopt the step.
 *
 * <p>A step is pending while the median of the wall clocks differs from the log's clock. A node adopts it once it has
 * lasted {@link #MIN_STEP_DURATION_MS}, if the producers' timestamps share it and none contradicts it. Adoption cannot be
 * undone, because append times never decrease.
 *
 * <p>After a start, a time that neither most log nodes, a producer nor the coordinator agree with enters no input shard. Until most log
 * nodes agree, retention counts only the time since the start.
 */
public final class LogClock {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogClock.class);
    private static final long MIN_STEP_DURATION_MS = 10_000;
    private static final long EVIDENCE_TIMEOUT_MS = 30_000;
    private static final long REPORT_TIMEOUT_MS = 1_000;

    /** Batches that were in transit during a step still have the earlier time. */
    private static final long IN_TRANSIT_MS = 2_000;

    /** How far a timestamp may be from a clock that it agrees with. A smaller step makes no record {@code future}. */
    private static final long TOLERANCE_MS = 30_000;

    private final LocalNode node;
    private final SteadyClock steadyClock;
    private final MedianClock medianClock;
    private final AdoptedSteps adoptedSteps;
    private final Map<String, PeerClock> peerClocks = new TreeMap<>();

    private long coordinatorTimeMs;
    private long coordinatorReceivedNs;
    private @Nullable Long readySinceNs;
    private boolean producerAgreed;
    private boolean majorityAgreed;
    private boolean minorityReported;
    private boolean aligned;
    private long alignmentRoundTripMs;
    private long pendingStepMs;
    private long pendingSinceNs;
    private @Nullable Long sharedNs;
    private @Nullable Long contradictedNs;

    private record PeerClock(ClockReport report, long receivedNs) {}

    public LogClock(LocalNode node, Disk disk) {
        this.node = node;
        steadyClock = new SteadyClock(node.getLoop());
        medianClock = new MedianClock(node.getLoop(), steadyClock);
        adoptedSteps = new AdoptedSteps(node.getLoop(), disk);
    }

    /** Blocks: for startup only. */
    public void loadSteps() throws IOException {
        adoptedSteps.loadSteps();
    }

    public void updateTopology() {
        medianClock.setTopology(node.getTopology(), node.getId());
        updateOffset();
    }

    /** See {@link MedianClock#isReady}. */
    public boolean isReady() {
        return medianClock.isReady();
    }

    /** May decrease; the shard's writer keeps the maximum. */
    public long getTimeMs() {
        return medianClock.getTimeMs();
    }

    /** Whether an input shard may store the time. That cannot be undone, and watermarks follow it. */
    public boolean isStorable() {
        return medianClock.isConfirmed() || majorityAgreed || producerAgreed;
    }

    /** The log's time as it was {@code durationMs} ago, not counting steps and downtime; 0 if no majority vouches for it. */
    public long subtractElapsedMs(long durationMs) {
        return majorityAgreed || hasBeenReadyFor(durationMs)
                ? adoptedSteps.subtractElapsedMs(accountForTime(0), durationMs)
                : 0;
    }

    private boolean hasBeenReadyFor(long durationMs) {
        return readySinceNs != null && node.getElapsedMs(readySinceNs) >= durationMs;
    }

    /** This node's wall clock minus the log's clock; 0 if they agree. */
    public long getWallClockErrorMs() {
        long errorMs = node.getLoop().getCurrentTimeMs() - getTimeMs();
        return isReady() && SteadyClock.isStep(errorMs) ? errorMs : 0;
    }

    public ClockReport createReport() {
        long timeMs = accountForTime(0);
        long voteMs = steadyClock.getTimeMs(node.getNanoTime());
        return new ClockReport(
                voteMs,
                voteMs + steadyClock.getIgnoredMs(),
                medianClock.isFinal() ? Long.valueOf(timeMs) : null,
                isRecent(sharedNs),
                isRecent(contradictedNs),
                producerAgreed,
                majorityAgreed,
                adoptedSteps.listReportedSteps());
    }

    public void addReport(String peerId, long pingSentNs, ClockReport report) {
        long roundTripMs = node.getElapsedMs(pingSentNs);
        Long logClockMs = report.logClockMs();
        if (!medianClock.isFinal() && logClockMs != null) {
            if (SteadyClock.isStep(2 * roundTripMs)) {
                return;
            }
            alignSteadyClock(logClockMs);
            alignmentRoundTripMs = roundTripMs;
            medianClock.adoptClock(pingSentNs, logClockMs);
        } else if (medianClock.isFinal() && logClockMs == null) {
            // The peer has just started, and is about to take over this clock.
            return;
        } else if (logClockMs != null && roundTripMs < alignmentRoundTripMs) {
            refineAlignment(logClockMs, roundTripMs);
        }
        if (!SteadyClock.isStep(2 * roundTripMs)) {
            peerClocks.put(peerId, new PeerClock(report, node.getNanoTime()));
        }
        medianClock.addSample(peerId, pingSentNs, report.voteMs());
        accountForTime(adoptedSteps.addReport(report));
    }

    /** The coordinator may share a wrong clock's host, so its time counts like a producer's and is no vote. */
    public void recordCoordinatorTime(long timeMs) {
        coordinatorTimeMs = timeMs;
        coordinatorReceivedNs = node.getNanoTime();
        if (isReady() && !node.getTopology().shards().isEmpty()) {
            confirmByTimestamp(timeMs, 0);
        }
    }

    /**
     * From now on, the error that the wall clock had at the start counts as a step. The estimate may be behind by a
     * round trip, so it replaces only a steady clock that is a step away.
     */
    private void alignSteadyClock(long estimateMs) {
        aligned = true;
        if (SteadyClock.isStep(steadyClock.getTimeMs(node.getNanoTime()) - estimateMs)) {
            steadyClock.setIgnoredMs(node.getLoop().getCurrentTimeMs() - estimateMs);
        }
    }

    /** Advances an aligned steady clock to {@code lowerBoundMs}, if the previous round trip explains the lag. */
    private void refineAlignment(long lowerBoundMs, long roundTripMs) {
        long lagMs = lowerBoundMs - steadyClock.getTimeMs(node.getNanoTime());
        if (steadyClock.getIgnoredMs() != 0 && lagMs > 0 && lagMs <= alignmentRoundTripMs) {
            steadyClock.setIgnoredMs(steadyClock.getIgnoredMs() - lagMs);
        }
        alignmentRoundTripMs = roundTripMs;
    }

    /** Returns the log's time, after recording a jump that led to it. Before the first shard, no stored time depends on it. */
    private long accountForTime(long peerAccountedMs) {
        long timeMs = getTimeMs();
        if (isReady() && !node.getTopology().shards().isEmpty()) {
            adoptedSteps.accountForTime(timeMs, peerAccountedMs);
        }
        return timeMs;
    }

    /** Runs on every tick. */
    public void updateOffset() {
        medianClock.updateOffset();
        accountForTime(0);
        if (!isReady()) {
            return;
        }
        if (!aligned && medianClock.isFinal()) {
            alignSteadyClock(getTimeMs());
        }
        peerClocks.values().removeIf(peer -> node.getElapsedMs(peer.receivedNs) > REPORT_TIMEOUT_MS);
        long errorMs = getWallClockErrorMs();
        if (errorMs == 0) {
            steadyClock.setIgnoredMs(0);
        }
        updatePendingStep();
        updateAgreement();
        if (isStepAdoptable() && steadyClock.getIgnoredMs() != 0 && !SteadyClock.isStep(errorMs - pendingStepMs)) {
            LOGGER.warn("Adopting a step of the wall clock by stepMs={}, which the producers share", errorMs);
            long timeMs = getTimeMs();
            adoptedSteps.announceStep(timeMs, timeMs + errorMs);
            steadyClock.setIgnoredMs(0);
        }
    }

    private boolean isStepAdoptable() {
        return pendingStepMs != 0 && node.getElapsedMs(pendingSinceNs) >= MIN_STEP_DURATION_MS && isStepShared();
    }

    /** Before the first shard, nodes that join may still change the clock, so no agreement is recorded. */
    private void updateAgreement() {
        if (majorityAgreed || node.getTopology().shards().isEmpty()) {
            return;
        }
        readySinceNs = readySinceNs == null ? Long.valueOf(node.getNanoTime()) : readySinceNs;
        long timeMs = getTimeMs();
        long agreeingCount = Arrays.stream(listWallClocksMs())
                .filter(wallClockMs -> isWithin(wallClockMs, timeMs, TOLERANCE_MS))
                .count();
        int nodeCount = node.getTopology().nodes().size();
        majorityAgreed = 2 * agreeingCount > nodeCount
                || peerClocks.values().stream().anyMatch(peer -> peer.report.majorityAgreed());
        producerAgreed |= peerClocks.values().stream().anyMatch(peer -> peer.report.producerAgreed());
        if (!majorityAgreed && !minorityReported && hasBeenReadyFor(MIN_STEP_DURATION_MS)) {
            minorityReported = true;
            LOGGER.warn(
                    "Only agreeingCount={} of nodeCount={} log nodes agree on the time, so retention does not count the"
                            + " time before this start; correct their clocks, and start or remove those that are down",
                    agreeingCount,
                    nodeCount);
        }
    }

    /**
     * Takes the timestamp of a producer's batch as evidence. Returns false if the batch must wait for the adoption of a
     * step, or for the confirmation of the clock. Until then, only a timestamp that agrees with the clock vouches for it.
     *
     * @param storedClockMs the time of the last entry of the batch's shard
     */
    public boolean admitTimestamp(long timestampMs, long storedClockMs) {
        if (!medianClock.isConfirmed()) {
            confirmByTimestamp(timestampMs, storedClockMs);
            // The first batch of a backlog agrees with no clock, and blocks those that would.
            confirmByTimestamp(coordinatorTimeMs + node.getElapsedMs(coordinatorReceivedNs), storedClockMs);
        }
        boolean admitted = admitDuringStep(timestampMs)
                && (medianClock.isConfirmed() || isWithin(timestampMs, getTimeMs(), TOLERANCE_MS));
        producerAgreed |= admitted && !medianClock.isConfirmed();
        return admitted;
    }

    /**
     * A producer confirms the time of most nodes that answer. If the earliest clock has another time, the difference is
     * a step like any other, unless the shard proves that clock wrong.
     */
    private void confirmByTimestamp(long timestampMs, long storedClockMs) {
        Long agreedMs = medianClock.isConfirmed() ? null : medianClock.findAgreedTimeMs();
        long earliestMs = getTimeMs();
        if (agreedMs != null
                && isWithin(timestampMs, agreedMs, TOLERANCE_MS)
                && (isWithin(earliestMs, agreedMs, TOLERANCE_MS)
                        || earliestMs < storedClockMs - TOLERANCE_MS
                        || isStepAdoptable())) {
            medianClock.confirmAgreedTime();
        }
    }

    private boolean admitDuringStep(long timestampMs) {
        steadyClock.getTimeMs(node.getNanoTime());
        if (pendingStepMs == 0 && steadyClock.getIgnoredMs() == 0) {
            return true;
        }
        updatePendingStep();
        long timeMs = getTimeMs();
        long toleranceMs = Math.min(TOLERANCE_MS, Math.abs(pendingStepMs) / 2);
        if (isWithin(timestampMs, timeMs + pendingStepMs, toleranceMs)) {
            sharedNs = node.getNanoTime();
            return pendingStepMs <= TOLERANCE_MS || !isStepShared();
        } else if (isWithin(timestampMs, timeMs, toleranceMs) && node.getElapsedMs(pendingSinceNs) > IN_TRANSIT_MS) {
            contradictedNs = node.getNanoTime();
        }
        // After a pause, the other nodes' clocks are unknown for a moment.
        long ignoredMs = steadyClock.getIgnoredMs();
        return ignoredMs <= TOLERANCE_MS
                || !isWithin(timestampMs, timeMs + ignoredMs, TOLERANCE_MS / 2)
                || hasReportAfterStep();
    }

    private boolean hasReportAfterStep() {
        return peerClocks.values().stream()
                .anyMatch(peer -> peer.receivedNs - steadyClock.getStepNs()
                        > TimeUnit.MILLISECONDS.toNanos(SteadyClock.MIN_STEP_MS));
    }

    private void updatePendingStep() {
        long timeMs = getTimeMs();
        long[] errorsMs = listWallClocksMs();
        Arrays.setAll(errorsMs, index -> errorsMs[index] - timeMs);
        Arrays.sort(errorsMs);
        long lowerMs = errorsMs[(errorsMs.length - 1) / 2];
        long stepMs = SteadyClock.isStep(lowerMs) && !SteadyClock.isStep(errorsMs[errorsMs.length / 2] - lowerMs)
                ? lowerMs
                : 0;
        if (SteadyClock.isStep(stepMs - pendingStepMs)) {
            pendingSinceNs = node.getNanoTime();
            sharedNs = null;
            contradictedNs = null;
        }
        pendingStepMs = stepMs;
    }

    private long[] listWallClocksMs() {
        long[] clocksMs = new long[1 + peerClocks.size()];
        int count = 0;
        clocksMs[count++] = node.getLoop().getCurrentTimeMs();
        for (PeerClock peer : peerClocks.values()) {
            clocksMs[count++] = peer.report.wallClockMs() + node.getElapsedMs(peer.receivedNs);
        }
        return clocksMs;
    }

    private boolean isStepShared() {
        List<ClockReport> reports =
                peerClocks.values().stream().map(PeerClock::report).toList();
        return (isRecent(sharedNs) || reports.stream().anyMatch(ClockReport::stepShared))
                && !isRecent(contradictedNs)
                && reports.stream().noneMatch(ClockReport::stepContradicted);
    }

    private boolean isRecent(@Nullable Long timeNs) {
        return timeNs != null && node.getElapsedMs(timeNs) < EVIDENCE_TIMEOUT_MS;
    }

    private static boolean isWithin(long timestampMs, long clockMs, long toleranceMs) {
        return timestampMs > clockMs - toleranceMs && timestampMs < clockMs + toleranceMs;
    }
}

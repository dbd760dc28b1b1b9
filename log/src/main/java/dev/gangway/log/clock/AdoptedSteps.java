package dev.gangway.log.clock;

import dev.gangway.log.replication.ClockReport;
import dev.gangway.log.storage.Envelope;
import dev.gangway.runtime.Disk;
import dev.gangway.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The periods that the log's clock has jumped over, which retention does not count. Nodes exchange them with their
 * clocks, and store them in the file {@code clock-steps}.
 *
 * <p>Invariant: each period before the <b>accounted time</b> is a step, or some node's monotonic clock has measured it.
 * So the downtime of the whole log is a step, since it cannot be told from one.
 *
 * <p>The file and the report of a starting node have the accounted time as an empty step, which release 0.6.0 accepts.
 */
final class AdoptedSteps {
    private static final Logger LOGGER = LoggerFactory.getLogger(AdoptedSteps.class);
    private static final String PATH = "clock-steps";
    private static final int MAX_FILE_STEP_COUNT = 64;
    private static final int MAX_STEP_COUNT = MAX_FILE_STEP_COUNT - 2;

    /** A restart of all nodes extends retention by up to this, in addition to the downtime. */
    private static final long STORE_INTERVAL_MS = 5_000;

    /** A clock that runs this far inside a period has not jumped over the rest of it. */
    private static final long UNUSED_STEP_MARGIN_MS = 30_000;

    /** Above {@link #MAX_STEP_COUNT}, two steps are joined, unless one is as short as the drift of a clock. */
    private static final long DRIFT_DIVISOR = 1_000;

    /** A running node relies on a peer only for a longer period, as after a suspension, lest both skip small steps. */
    private static final long MIN_PEER_LEAD_MS = 30_000;

    private final EventLoop loop;
    private final Disk disk;

    /** Disjoint, not empty, newest first. */
    private List<ClockReport.Step> steps = List.of();

    /** The accounted time at {@link #accountedNs}. It advances with the monotonic clock once {@link #running} is set. */
    private long accountedMs;

    private long accountedNs;
    private boolean running;

    /** While the accounted time is below this, the clock has gone back, and what peers have accounted for is outdated. */
    private long maxAccountedMs;

    private long storeNs;
    private boolean changed;
    private boolean writing;

    AdoptedSteps(EventLoop loop, Disk disk) {
        this.loop = loop;
        this.disk = disk;
    }

    /** Blocks: for startup only. The other nodes supply the steps of a damaged file. */
    void loadSteps() throws IOException {
        if (!disk.listDirectory("").contains(PATH)) {
            return;
        }
        ByteBuf data = disk.readBlocking(PATH, 0, Envelope.HEADER_BYTES + MAX_FILE_STEP_COUNT * 2 * Long.BYTES);
        List<ClockReport.Step> stored = new ArrayList<>();
        if (Envelope.isIntact(data, 0)) {
            for (data.writerIndex(data.getInt(0)).skipBytes(Envelope.HEADER_BYTES); data.isReadable(); ) {
                stored.add(new ClockReport.Step(data.readLong(), data.readLong()));
            }
        }
        data.release();
        accountedMs = listEmptyStepTimes(stored).min().orElse(0);
        // The last entry is the maximum. Release 0.6.0 adds the empty steps of other nodes, whose maximum is no
        // evidence
        // that the clock has gone back, and stores them newest first: then the last one equals accountedMs.
        maxAccountedMs = listEmptyStepTimes(stored).reduce(0, (previousMs, timeMs) -> timeMs);
        mergeSteps(stored);
    }

    private static LongStream listEmptyStepTimes(List<ClockReport.Step> steps) {
        return steps.stream().filter(step -> getLengthMs(step) == 0).mapToLong(ClockReport.Step::toMs);
    }

    private static long getLengthMs(ClockReport.Step step) {
        return step.toMs() - step.fromMs();
    }

    List<ClockReport.Step> listReportedSteps() {
        return running || accountedMs == 0 ? steps : appendEmptySteps(accountedMs);
    }

    private List<ClockReport.Step> appendEmptySteps(long... timesMs) {
        return Stream.concat(
                        steps.stream(), LongStream.of(timesMs).mapToObj(timeMs -> new ClockReport.Step(timeMs, timeMs)))
                .toList();
    }

    /** Takes over a peer's steps, and returns the time that the peer has accounted for if that is ahead, or 0. */
    long addReport(ClockReport report) {
        mergeSteps(report.adoptedSteps());
        Long logClockMs = report.logClockMs();
        long peerAccountedMs = SteadyClock.isStep(Math.max(0, maxAccountedMs - getAccountedMs()))
                ? 0
                : logClockMs != null
                        ? logClockMs
                        : listEmptyStepTimes(report.adoptedSteps()).min().orElse(0);
        if (!running) {
            accountedMs = Math.max(accountedMs, peerAccountedMs);
        }
        return peerAccountedMs - getAccountedMs() > MIN_PEER_LEAD_MS ? peerAccountedMs : 0;
    }

    /** Records a step before the log's clock follows it, which a peer of release 0.6.0 would not notice. */
    void announceStep(long fromMs, long toMs) {
        mergeSteps(List.of(new ClockReport.Step(fromMs, toMs)));
    }

    private long getAccountedMs() {
        return accountedMs + (running ? TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - accountedNs) : 0);
    }

    /**
     * Moves the accounted time to the log's time {@code nowMs}. What neither the monotonic clock nor {@code peerAccountedMs}
     * explains becomes a step. Small differences accumulate until they are one.
     */
    void accountForTime(long nowMs, long peerAccountedMs) {
        long expectedMs = getAccountedMs();
        maxAccountedMs = Math.max(maxAccountedMs, expectedMs);
        if (!running || SteadyClock.isStep(nowMs - expectedMs)) {
            long fromMs = Math.max(expectedMs, peerAccountedMs);
            if (nowMs - fromMs > SteadyClock.MIN_STEP_MS) {
                announceStep(fromMs, nowMs);
            }
            accountedMs = nowMs;
            accountedNs = loop.getNanoTime();
            running = true;
            changed = true;
        }
        for (int index = 0; index < steps.size(); index++) {
            ClockReport.Step step = steps.get(index);
            if (nowMs >= step.fromMs() + UNUSED_STEP_MARGIN_MS && nowMs <= step.toMs() - UNUSED_STEP_MARGIN_MS) {
                steps = new ArrayList<>(steps);
                steps.set(index, new ClockReport.Step(step.fromMs(), nowMs));
                changed = true;
            }
        }
        if (!writing && (changed || loop.getNanoTime() - storeNs >= TimeUnit.MILLISECONDS.toNanos(STORE_INTERVAL_MS))) {
            storeSteps();
        }
    }

    private void mergeSteps(List<ClockReport.Step> newSteps) {
        if (newSteps.isEmpty() || newSteps.equals(steps)) {
            return;
        }
        List<ClockReport.Step> merged = new ArrayList<>();
        Stream.concat(steps.stream(), newSteps.stream())
                .filter(step -> getLengthMs(step) > 0)
                .sorted(Comparator.comparingLong(ClockReport.Step::toMs).reversed())
                .forEach(step -> {
                    merged.add(step);
                    if (merged.size() > 1 && getGapMs(merged, merged.size() - 1) <= 0) {
                        joinSteps(merged, merged.size() - 1);
                    }
                });
        while (merged.size() > MAX_STEP_COUNT) {
            ClockReport.Step shortest = Collections.min(merged, Comparator.comparingLong(AdoptedSteps::getLengthMs));
            long minGapMs = IntStream.range(1, merged.size())
                    .mapToLong(index -> getGapMs(merged, index))
                    .min()
                    .orElseThrow();
            if (getLengthMs(shortest) <= minGapMs / DRIFT_DIVISOR) {
                merged.remove(shortest);
            } else {
                joinSteps(merged, findJoinIndex(merged));
            }
        }
        changed |= !merged.equals(steps);
        steps = merged;
    }

    /**
     * The index of the gap that is the smallest fraction of the measured time since its start. Its loss extends only a
     * retention that is longer than the newer gaps together, and by about that fraction.
     */
    private static int findJoinIndex(List<ClockReport.Step> steps) {
        int joinIndex = 1;
        double minFraction = 1;
        long measuredMs = 0;
        for (int index = 1; index < steps.size(); index++) {
            measuredMs += getGapMs(steps, index);
            double fraction = (double) getGapMs(steps, index) / measuredMs;
            if (fraction <= minFraction) {
                minFraction = fraction;
                joinIndex = index;
            }
        }
        return joinIndex;
    }

    /** From the end of the step at {@code index} to the start of the next newer one. */
    private static long getGapMs(List<ClockReport.Step> steps, int index) {
        return steps.get(index - 1).fromMs() - steps.get(index).toMs();
    }

    /** Joins the step at {@code index} with the next newer one. */
    private static void joinSteps(List<ClockReport.Step> steps, int index) {
        ClockReport.Step older = steps.remove(index);
        ClockReport.Step newer = steps.get(index - 1);
        steps.set(index - 1, new ClockReport.Step(Math.min(older.fromMs(), newer.fromMs()), newer.toMs()));
    }

    /** The time that lies {@code durationMs} before {@code nowMs}, not counting the steps; at least 0. */
    long subtractElapsedMs(long nowMs, long durationMs) {
        long timeMs = nowMs - durationMs;
        for (ClockReport.Step step : steps) {
            if (timeMs < step.toMs()) {
                timeMs -= Math.max(0, Math.min(step.toMs(), nowMs) - step.fromMs());
            }
        }
        return Math.max(0, timeMs);
    }

    private void storeSteps() {
        changed = false;
        writing = true;
        storeNs = loop.getNanoTime();
        long timeMs = getAccountedMs();
        ByteBuf data = Unpooled.buffer().writeZero(Envelope.HEADER_BYTES);
        appendEmptySteps(timeMs, Math.max(timeMs, maxAccountedMs))
                .forEach(step -> data.writeLong(step.fromMs()).writeLong(step.toMs()));
        Envelope.sealBuffer(data);
        disk.replaceFile(PATH, data, error -> {
            writing = false;
            if (error != null) {
                LOGGER.error("Cannot write {}: {}", PATH, error.toString());
            }
        });
    }
}

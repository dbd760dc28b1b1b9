package dev.gangway.operators.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.cold.MemoryLog;
import dev.gangway.operators.plan.StateEstimate;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules.Function;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the figures of {@code job validate} with a window key group that has run for over two windows. */
class StateEstimateTest {
    private static final int RATE = 2_000;
    private static final long WINDOW_MS = 24_000;
    private static final long COMMIT_INTERVAL_MS = 50;
    private static final long MAX_HOT_BYTES = 8 << 10;

    /** What the log adds to a batch: a frame header and an index entry. */
    private static final int LOG_OVERHEAD_BYTES = 63;

    enum Snapshots {
        NONE,
        /** They are slightly too large to be written, so the estimate still counts them. */
        ONLY_ESTIMATED,
        WRITTEN
    }

    /** {@code keyCount} is null for a new key in each event. */
    record Case(Long keyCount, long slideMs, List<Long> sizesMs, List<Function> functions, Snapshots snapshots) {}

    static Stream<Case> listCases() {
        List<Long> oneSize = List.of(WINDOW_MS);
        List<Long> fiveSizes = List.of(4_000L, 8_000L, 12_000L, 16_000L, WINDOW_MS);
        List<Function> sums = List.of(Function.SUM, Function.SUM, Function.SUM);
        return Stream.of(
                new Case(null, 100, oneSize, List.of(), Snapshots.NONE),
                new Case(null, 100, oneSize, sums, Snapshots.NONE),
                new Case(15_000L, 100, oneSize, sums, Snapshots.ONLY_ESTIMATED),
                new Case(5_000L, 100, oneSize, sums, Snapshots.WRITTEN),
                new Case(1_000L, 4_000, fiveSizes, sums, Snapshots.WRITTEN),
                new Case(
                        2_000L,
                        100,
                        oneSize,
                        List.of(Function.MAX, Function.AVG, Function.PREVIOUS),
                        Snapshots.WRITTEN),
                new Case(1_000L, 100, oneSize, List.of(Function.COUNT_DISTINCT), Snapshots.NONE));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void windowMatchesItsEstimate(Case stage) {
        JobSpec.Window window =
                SpilledKeyGroup.createWindow(stage.slideMs, stage.functions, stage.sizesMs.toArray(Long[]::new));
        MemoryLog log = new MemoryLog(new Random(1));
        SpilledKeyGroup group = new SpilledKeyGroup(window, MAX_HOT_BYTES, log);
        Random random = new Random(1);
        long endMs = WINDOW_MS * 9 / 4;
        for (long index = 0; index < endMs * RATE / 1_000; index++) {
            long timeMs = index * 1_000 / RATE;
            if (index * 1_000 % (RATE * COMMIT_INTERVAL_MS) == 0) {
                group.completeBarrier(timeMs);
            }
            long key = 1_000_000_000 + (stage.keyCount == null ? index : random.nextLong(stage.keyCount));
            group.sendEvent(key, random.nextInt(1_000_000), timeMs);
        }
        log.trimThrough(endMs - WINDOW_MS - window.computeMaxSnapshotAgeMs());

        JobSpec job = group.job.replaceCorrections(new Corrections("corrections", true, 1, List.of()));
        StateEstimate.Stage estimate = StateEstimate.estimateState(job, RATE, stage.keyCount, 0)
                .stages()
                .get(0);
        long residentBytes = group.resident.groups[0].getMemory().getUsedBytes();
        assertThat((double) residentBytes / estimate.residentBytes()).isBetween(0.85, 1.15);
        assertThat((double) group.peakBytes / estimate.minMemoryBytes()).isBetween(0.85, 1.5);
        assertThat((double) log.countStoredBytes(LOG_OVERHEAD_BYTES) / estimate.logBytes())
                .isBetween(stage.snapshots == Snapshots.ONLY_ESTIMATED ? 0.3 : 0.45, 1.1);
        assertThat(log.getChunkBytes() > 0).isEqualTo(stage.snapshots == Snapshots.WRITTEN);
    }
}

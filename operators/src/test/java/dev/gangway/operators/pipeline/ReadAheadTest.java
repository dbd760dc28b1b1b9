package dev.gangway.operators.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.cold.MemoryLog;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.stage.DeferredState;
import dev.gangway.protocol.job.WindowRules.Function;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The entries that a spilled window reads back stay within their budget. */
class ReadAheadTest {
    private static final long MAX_HOT_BYTES = 32 << 10;
    private static final long MINUTE_MS = 60_000;
    private static final long EVENT_INTERVAL_MS = 10;

    private final MemoryLog log = new MemoryLog(new Random(1));
    private SpilledKeyGroup group;
    private int inexactCount;

    /** A slide has about 120 KB of entries. */
    @Test
    void longSlideOfEachSizeExpiresInParts() {
        fillWindow(MINUTE_MS, 1, MINUTE_MS, 2 * MINUTE_MS, 3 * MINUTE_MS, 5 * MINUTE_MS);
        long oneSlideBytes = group.peakBytes;

        sendEvents(1, 9);

        assertThat(group.peakBytes).isLessThan(oneSlideBytes + 2 * MAX_HOT_BYTES);
        assertThat(inexactCount).isPositive();
        assertThat(group.hasResidentRows()).isTrue();
    }

    @Test
    void windowExpiresWithoutACommit() {
        fillWindow(1_000, 5, 5 * MINUTE_MS);

        group.passBarrier(20 * MINUTE_MS, () -> {});

        assertThat(group.peakBytes).isLessThan(3 * MAX_HOT_BYTES);
        assertThat(group.state.canUndoTo(5 * MINUTE_MS, 5 * MINUTE_MS)).isFalse();
    }

    @Test
    void ordinaryExpiryCanBeUndone() {
        fillWindow(1_000, 6, 5 * MINUTE_MS);

        group.passBarrier(6 * MINUTE_MS + 2_000, () -> {});

        assertThat(group.state.canUndoTo(6 * MINUTE_MS, 6 * MINUTE_MS)).isTrue();
    }

    private void fillWindow(long slideMs, int minuteCount, Long... sizesMs) {
        group = new SpilledKeyGroup(
                SpilledKeyGroup.createWindow(slideMs, List.of(Function.SUM), sizesMs), MAX_HOT_BYTES, log);
        sendEvents(0, minuteCount);
    }

    private void sendEvents(int fromMinute, int toMinute) {
        for (long timeMs = fromMinute * MINUTE_MS; timeMs < toMinute * MINUTE_MS; ) {
            group.sendEvent("key-" + timeMs / EVENT_INTERVAL_MS % 20, timeMs, timeMs, timeMs);
            timeMs += EVENT_INTERVAL_MS;
            if (timeMs % 1_000 == 0) {
                group.passBarrier(timeMs, this::verifyLookup);
                group.commitEpoch();
            }
        }
    }

    private void verifyLookup() {
        long windowEnd = group.state.getExactWindowEnd();
        if (windowEnd == DeferredState.NO_WINDOW_END) {
            inexactCount++;
        } else if (windowEnd > 0) {
            List<Long> sizesMs = group.window.sizesMs();
            RowResults results = new RowResults(2 * sizesMs.size());
            group.state.readResults(new Key().setString("key-0"), results);
            for (int index = 0; index < sizesMs.size(); index++) {
                assertThat(results.lowWords[index])
                        .isEqualTo(Math.min(windowEnd, sizesMs.get(index)) / EVENT_INTERVAL_MS / 20);
            }
        }
    }
}

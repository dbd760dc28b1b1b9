package dev.gangway.operators.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.cold.ColdStore;
import dev.gangway.operators.cold.MemoryLog;
import dev.gangway.protocol.job.WindowRules.Function;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Neither a chunk of a snapshot, which is one request, nor the memory of its writer grows with the state. These snapshots have about 1 MB. */
class SnapshotChunkSizeTest {
    private static final long HOUR_MS = 3_600_000;
    private static final long END_MS = 20 * HOUR_MS;
    private static final int BUFFER_BYTES = 2 * ColdStore.CHUNK_BYTES;
    private static final String LONG_KEY = "x".repeat(200);

    private final MemoryLog log = new MemoryLog(new Random(1), BUFFER_BYTES);
    private SpilledKeyGroup group;

    /** Each key keeps all of its values. */
    @Test
    void minimumOfRisingValuesIsSplitIntoChunks() {
        sendRisingValues(1_000, List.of(Function.MIN));
    }

    @Test
    void queuesOfOneKeyAreSplitIntoChunks() {
        sendRisingValues(
                1, List.of(Function.MIN, Function.SUM, Function.MAX, Function.PREVIOUS, Function.STDDEV, Function.MIN));
    }

    private void sendRisingValues(int keyCount, List<Function> functions) {
        startStage(1_000, functions);
        for (int index = 0; index < 56_000; index++) {
            long timeMs = index * 1_000L;
            group.sendEvent("key-" + index % keyCount, 1_700_000_000_000L + timeMs, timeMs, timeMs);
        }

        verifySnapshot(index -> "key-" + index % keyCount);
    }

    @Test
    void lateEventsOfOneSlideAreSplitIntoChunks() {
        startStage(HOUR_MS, List.of());
        for (int index = 0; index < 4_000; index++) {
            group.sendEvent(LONG_KEY + index % 1_000, 0, HOUR_MS + index, 15 * HOUR_MS + index * 10L);
        }

        verifySnapshot(index -> LONG_KEY + index);
    }

    /** The snapshot repeats the key in each pair, and so is larger than the state. */
    @Test
    void distinctCountWithLongKeysIsWrittenWithinTheBuffer() {
        startStage(1_000, List.of(Function.COUNT_DISTINCT));
        for (int index = 0; index < 4_000; index++) {
            group.sendEvent(LONG_KEY + index % 100, index, index * 10_000L, index * 10_000L);
        }

        verifySnapshot(index -> LONG_KEY + index % 100);
    }

    private void startStage(long slideMs, List<Function> functions) {
        group = new SpilledKeyGroup(SpilledKeyGroup.createWindow(slideMs, functions, 24 * HOUR_MS), 1, log);
    }

    /** Takes a snapshot, restores it, and compares the rows of further events while the window expires. */
    private void verifySnapshot(IntFunction<String> formatKey) {
        // A snapshot is worthwhile only beside a much larger changelog.
        for (long timeMs = 16 * HOUR_MS; timeMs < 18 * HOUR_MS; timeMs += 100) {
            group.sendEvent(LONG_KEY, 0, timeMs, timeMs);
        }
        group.passBarrier(END_MS, () -> {});
        long residentBytes = group.state.getMemory().getUsedBytes();
        group.commitEpoch();
        group.commitEpoch();
        long spilledBytes = group.state.getMemory().getUsedBytes();
        assertThat(spilledBytes).isLessThan(residentBytes);

        group.peakBytes = 0;
        long earlierChunkBytes = log.getChunkBytes();
        group.completeBarrier(END_MS + 2 * HOUR_MS);
        assertThat(log.getChunkBytes() - earlierChunkBytes).isGreaterThan(2 * BUFFER_BYTES);
        assertThat(log.findMaxChunkBytes()).isLessThan(ColdStore.CHUNK_BYTES);
        assertThat(group.peakBytes).isLessThan(spilledBytes + BUFFER_BYTES + ColdStore.CHUNK_BYTES);

        assertThat(group.restoreState()).isEqualTo(END_MS + 2 * HOUR_MS);
        for (int index = 0; index < 1_000; index++) {
            long timeMs = 23 * HOUR_MS + index * 60_000L;
            group.sendEvent(formatKey.apply(index), Long.MAX_VALUE / 1_000_000, timeMs, timeMs);
        }
        group.passBarrier(48 * HOUR_MS, () -> {});
        assertThat(group.hasResidentRows()).isTrue();
    }
}
